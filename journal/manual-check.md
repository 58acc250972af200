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
