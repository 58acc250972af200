# Following the manual

A model that wrote none of the manual ran its procedures on the release program of commit 3bceeca, once each, in private mount and network namespaces.
Scripts ran the commands as the pages give them, with loopback addresses. One validator ran as the user `pelham` from `/etc/pelham`.

| page | procedures | result |
| --- | --- | --- |
| ceremony | six members with three operator keys; seven offline members, of which one is skipped and finishes later | as written |
| runbook | a stolen client key, both ways; a stolen operator key; a failed bank, and `member resume`; a new bank | as written |
| runbook, upgrading | from 0.1.0 and from 0.2.0, one validator at a time, with 40,000 old transfers and, for 0.2.0, an archive | equal balances; old receipts, payloads and statements are readable; repeated files pay nothing |
| committee | replace, add, remove a later index and one of the genesis, rotate keys, renew shares, move a running and a stopped validator, restore a key file without its share | as written |
| operations | installation, monitoring, backup and restore, a lost, damaged and full disk, a rolling restart, `timing set` | as written |
| operations, archive | a missing directory, a missing object, all objects gone | as written, but see below |
| operations, a lost quorum | a reboot with exactly q, `--recover` on intact directories, a network restart with three lost disks, and one with an absent member | as written |

The storage page said that an outage marks nothing as lost. A validator that started without its `file://` directory marked 12 segments as lost, and as intact again
when the directory returned. The page now says so.

Not run: `systemctl` and the unit's sandbox, `sysctl`, `packaging/build-archive`, S3, a ceremony with an accusation, and a network restart that needs `--receipts-complete`.

## The README's commands

Both ran in a fresh clone with an empty target directory and cargo home, as a user without root, on 2 cores of a busy 32-core machine.
Neither printed a compiler warning. The target directory grew to 9.5 GB, and the processes' memory, sampled every 10 s, to 2.6 GB.

| command | commit | result | time |
| --- | --- | --- | --- |
| the demo | b1df32f | 5,000 transfers settled, with a median of 231 ms | 11 min, of which 7 s were not the build |
| `cargo test --workspace` | 3bceeca | 962 passed, none failed, 14 ignored | about 20 min to build, and 23 min to run |
| the demo again | 3bceeca | the same, with 229 ms | 6 min to rebuild |

The tests' build began at b1df32f, and was interrupted after 6.5 minutes to pull 3bceeca.
