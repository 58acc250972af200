# A read with `--validator` waited at a replaced validator's old address

**Found by** a model tester, with the reproduction script `pinned_read_dials_old_address`, in the fix for [uncertified configurations](uncertified-configuration.md). No release had it.

**Cause.** The new start asks the named validator at once, at its genesis address. When another validator revealed the new address, that attempt kept waiting for a host that was switched off.

**Fix.** Any attempt to connect starts again as soon as the known configuration changes the validator's address or key.

**Test.** `a_read_from_a_replaced_index_does_not_wait_for_its_old_address`, which failed before. **Cost.** None.
