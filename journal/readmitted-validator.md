# A replaced validator could not return under its old keys

**Found by** a model tester, who saw that the ledger accepts a replaced validator's old card, and by reading what follows from that.

**How it showed.** A validator that had learned of its replacement exited with "it was removed or replaced" at every start, although a later epoch listed it again.

**Cause.** It stopped at the first epoch without its keys, and ignored the later proofs with which its peers answered.

**Fix.** It adopts such a proof, and exits only if the newest epoch that its peers name omits it. It then recovers its share.

The old card stays valid. The ledger keeps no earlier validator sets, its rules cannot be tightened for stored history, and returning from a standby machine is a legitimate use. Approvers see the key that they admit.

**Test.** `replaced_validator_returns_if_a_later_epoch_lists_its_keys_again`.
