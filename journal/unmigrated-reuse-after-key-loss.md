# After a key loss, a `TxId` that 0.2.0 reused selected another payment

**Found** by a model tester, with the script `unmigrated_reuse_returns_twice`. Under 0.2.0, a command and a pacs.008 had one `TxId`, and the keys were lost before the migration. One return settled against both.

**Cause.** [An earlier fix](reused-transaction-id-after-key-loss.md) took an absent reuse marker as proof. Release 0.2.0 wrote none, and a migration cannot without the key.

**Fix.** The absence counts only if the network excludes old releases, or the debtor has no unregistered messages. The answer is otherwise PDNG. The migration's marker is no proof, because it skips unreadable messages.

**Test.** `a_transaction_id_that_0_2_may_have_reused_selects_no_unreadable_payment` failed before the fix.

**Cost.** On an upgraded network, an unreadable payment of such a debtor, or of one without a registration, needs its location or `UETR` beside the `TxId`.
