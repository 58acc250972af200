# Earlier failure cases under the rules of 0.7.0

Model testers' cases for clocks, operations, storage, keys and five wrong answers ran again on processes, after the new ledger rules, ledger time and the restart default.
Of 55 cases, 51 pass as written. One decision of this release changed one case. The other three did not pass on 0.6.0 either.

| behavior | as written | cause | adapted |
| --- | --- | --- | --- |
| a clearing id of one country does not pay a member of another | the wrong payment is refused, but both valid ones get CH21 | [registration is explicit](cut-over.md), and its members are added without one | passes with `member add --id-element UETR` |
| a validator catches up on a nearly full disk | fails | a CSV text id [keeps the key](csv-rules.md) of its earlier guard, so its ids exceed the disk | passes with half of the rows, after 6 and 12 starts. 0.6.0 took 6 |
| a network restart from backups that precede a committee change | refused, with the cause | [the old shares are erased](committee-proof-in-key-file.md) | none |
| a network restart between an activation and its handover | its crash never happens | the crash waits for an absolute path, and the file is opened relative to its directory | passes with the relative path |

The case in which the only disks with a handover's proof are lost has the same trigger, and so passed without its crash. It also passes with it.

## New cases

A model reviewer that wrote none of the code tried these on 6 validators, or on 3 to 7 for the upgrade.

| case | result |
| --- | --- |
| 1, f + k or all clocks step by a day in either direction, while running or across a restart; 1 or f + k across a reboot | deadlines were kept, and ledger time was never ahead. It stands still while all validators have restarted with slow clocks |
| a validator that has missed many rounds ends a halt | **4 of 7 halts settled a payment 5 s after its deadline.** None of 28 does since the deferral counts a validator's own rounds |
| a reset with two slow clocks among q validators | **ledger time fell by two hours, and a closed period gained a payment.** A decrease now needs f + k + 1 close readings |
| a reset from a year ahead, under load | statements and the stream have each payment once. **A paused connector's next payment expired early**, see [the submission time](submission-time.md) |
| restored disks after a reboot of one, two or all machines | ready within 3.3 s, and every audit passes |
| 10 upgrades from 0.6.0 under load, with staggered kills and starts, and one with a time 30 days ahead | every settled payment is in the stream, and every audit passes |
| resets, a committee change and replaced disks, with an archive | no damage is reported, and every audit passes |

Reading the code found two more bugs, both [in the handling of keys](instruction-kinds.md). No Byzantine validator ran in these cases.
