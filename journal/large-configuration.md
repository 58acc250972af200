# An accepted configuration outgrew a message

**Found by** a model tester, with 2,048 accounts of long names, 2,600 renamings and 164 currencies.

**Symptom.** A validator with an empty disk asked for a snapshot for ever. In one run with a configuration of 8.5 MB, no client could pay.

**Cause.** A snapshot's head holds the configuration and all balances, and peers accepted 4 MiB. Clients accept 8 MiB of each. Nothing limited their size.

**Fix.** A head may have 16 MiB, so a validator restores whenever clients can read. Other responses keep their limit. The commands add no account, name or currency above 6 MiB in all. Key changes and removals are never refused.

**Tests.** `only_a_snapshot_head_may_exceed_the_size_of_other_responses`, which failed before, and `large_configuration_takes_no_further_currency_but_still_a_revocation` for the new check.
The tester's reproduction script is `large_configuration_blocks_restore`.

**What remains.** The ledger itself has no limit, because stored history must replay and the existing operations carry no version. Operators who submit through the library, or tens of thousands of key rotations, can still exceed 8 MiB.
