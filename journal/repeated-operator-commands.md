# A repeated operator command lost its outcome

**Found by** a model tester, with the reproduction script `repeated_operator_command_denied`.

| command | after | it said | cause | now |
| --- | --- | --- | --- | --- |
| `approve` of a settled funding | an approver's key rotation | that approvals were missing, which invites a second funding | it counted them before it looked for the outcome | it looks first |
| `timing set` without `--tick-ms` | another tick | `conflict` | it took the tick from the newest configuration | it finds the first run's tick, by trying all 1,000 against the entry's digest |
| `committee set-addresses` | a change of that validator's keys | `conflict`, or that the index is vacant | the operation names the validator by its key | exit 2, with the ID's outcome and height |

The last cannot report a plain success: the entry has only a digest, and the ledger keeps no earlier validator keys to try. So the script's third case still fails, with an answer that is true.

**Tests.** The three `repeated_*` tests in `proposals.rs`, which failed before. **Cost.** One more look-up with `--id`.
