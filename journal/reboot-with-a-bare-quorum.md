# A reboot with exactly q running still needs an attestation

**Problem.** With exactly q validators running, one that reboots has lost its [mirror](restart-rules.md), and gets only q - 1 answers. The ledger halts until its operator passes `--attest-current`, or another validator starts.

**No rule can end this from the messages alone.** The validator sees the same in two cases:

1. Its disk is current, and the other n - q are down.
2. Its disk was restored. It had finalized a block together with those n - q and with f Byzantine validators, which are among the q - 1 that answer, and deny it.

The second needs n - q + f + 1 >= q, which holds with equality whenever n + f is odd, as at n = 6 and n = 120. If it signs in the first case it forks in the second, and [the model checker](restart-stalemate.md) finds that fork in three rounds.

| option | verdict |
| --- | --- |
| wait for n - q + f + 1 answers | safe, but one answer fewer only where n + f is even, and a second rule to verify. Not built |
| take the inodes and birth times of the log as evidence | rejected. A restored volume snapshot keeps them, so it would weaken I9 |
| a monotonic counter in a TPM | not built. It would need a write for each vote, and those take tens of milliseconds and wear out. A virtual TPM is restored with its machine |
| a marker that a clean shutdown writes | rejected. A backup of the stopped machine has it too |

The state already has f + k validators out, so the reboot is one fault more than the threat model allows. `/readyz` names the remedy.
