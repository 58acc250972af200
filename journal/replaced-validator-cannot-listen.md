# A replaced validator kept its share if its successor had its address

**Found by** a model tester.

**How it showed.** It exited with status 1, like one that has erased its share, but with "cannot listen".

**Cause.** The bind failed before the first exchange of proofs had finished.

**Fix.** After a failed bind of any of its three addresses, the validator asks all peers once. It erases its share if it was replaced, and restarts itself if it has learned a later epoch or other addresses.
Otherwise it reports the bind error, about a second later than before. My first version compared the addresses in memory, and would have restarted for ever on a checkpoint whose addresses have no stored proof.

**Test.** `replaced_validator_erases_its_share_although_its_addresses_are_taken`. The tester's reproduction script is `replaced_validator_keeps_share`.
