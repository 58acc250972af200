# ACSC for a transfer with other values

**Found** by a model tester, with the reproduction script `settled_status_with_other_values`. A transfer of 1.00 to another bank had the message as its payload, and the message then got ACSC.

**Cause.** Equal payload bytes were taken as proof of the same payment.

**Fix.** The amount and the currency must be equal, and the entry's creditor must be a bank that the message names.

**Test.** `a_transfer_with_a_message_as_its_payload_settles_only_its_own_values` failed before the fix.

Requiring today's creditor would be wrong: release 0.1.0 ignored intermediaries, and its payments must keep their status.
