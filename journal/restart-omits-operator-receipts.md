# A network restart did not ask for the settlement operator's receipts

**Found by** a model tester, as a lead, and reproduced on processes. Five of six disks were lost, and the survivor had stopped before a funding.
The refusal and the manual asked only for "every member's latest receipt". The settlement operator is no member, so `--receipts-complete` was then true as documented, and revoked the funding without a message. A key revocation is lost likewise.

Within the bound on lost disks no receipt is needed, because the reports prove the height. Beyond it the command always refuses until that option is passed.

**Cause.** The texts. The command did honor the operator's receipt, unless its name ended in `.bin`: it skipped every such file as a report, an approval or a proof.

**Fix.** The refusal, the option's help and the manual name the settlement operator. Only a `.bin` file with one of the three prefixes is skipped.

**Test.** `network_restart_asks_for_the_receipt_of_the_settlement_operator` fails without the fix.

**Cost.** An unrelated `.bin` file in the directory is now an error.
