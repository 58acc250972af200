# An accepted configuration outgrew a message

**Found by** a model tester, with 2,048 accounts of long names, 2,600 renamings and 164 currencies.

**Symptom.** A validator with an empty disk asked for a snapshot for ever. In one run with a configuration of 8.5 MB, no client could pay.

**Cause.** A snapshot's head holds the configuration and all balances, and peers accepted 4 MiB. Clients accept 8 MiB of each. Nothing limited their size.

**Fix.** A head may have 16 MiB, so a validator restores whenever clients can read. Other responses keep their limit.

At first only the commands limited the size, so the library and key rotations could still exceed 8 MiB. Now the ledger does, in blocks of [version 3](block-version-3.md): no account, name or currency above 6 MiB with the balances,
and no client key above 6.5 MiB without them. The rest holds the largest committee, plan and list of operator keys. Those, revocations and removals are never refused, so a stolen key can always be stopped.

**Tests.** `only_a_snapshot_head_may_exceed_the_size_of_other_responses` failed before. `large_configuration_takes_no_further_currency_and_then_no_key_but_always_a_revocation` replaces an expected failure.
The tester's reproduction script is `large_configuration_blocks_restore`.

**Cost.** One more encoding of the configuration for each such operation.
