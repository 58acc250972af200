# Scanning the archive, and reading ahead

## Lost objects

Nothing read an old object until a client asked for it. With the older objects deleted in four of six archives, as an expiry rule would do, every validator of 0.2.0
was ready with a `disk_loss_margin` of 2. One more lost disk and archive then lost a payload.

The options were compared by argument, and only the chosen ones were built.

| finding a loss | |
| --- | --- |
| list the bucket | finds deletion only: not damage, truncation or an offline storage class |
| read every object | finds everything, but a petabyte takes two years at 16 MiB/s |
| **two cursors and suspects** | one cursor reads each object's ends, and one whole objects. An expiry rule takes the oldest first, so those are probed every 5 s, and a loss makes the next segment a suspect |

| replacing the data | |
| --- | --- |
| copy the object from a peer | impossible: log positions, salts and chunks differ between validators |
| start with an empty disk | discards a good vote log and every intact chunk. With four of six affected, it loses the quorum |
| **execute the history again, and write new copies of the affected heights** | removes nothing, so all validators can do it at once. A pass always starts at the genesis, so its time grows with the history |

A failed read counts as a loss only after three repeats while the archive answers. Otherwise an outage would start a pass on every validator that shares the archive.

A model-made review found that a retry after a failed directory sync took an existing `file://` object as durable, and that a snapshot needed the peers' archives.
The ID chain therefore stays local now, which costs 18 bytes a transfer: at 30,000 transfers/s, 85 TB in five years beside the index's 146 TB.

## Reading ahead

With an S3 service that answers in 60 ms, 0.2.0 read about 770 transfers/s at archived heights, with five or six requests a height, and a statement timed out.
A fixed large read would make every look-up of an old receipt cost megabytes. So a read that starts where an earlier one ended quadruples that one's window, up to 8 MiB and across objects,
and any other read fetches only its blocks.

One run on an idle machine, in transfers/s. Six validators restart before each read of 400,000 CSV transfers in 982 heights, which they have archived to an in-memory S3 server.

| read | no delay | 60 ms | requests at 60 ms |
| --- | --- | --- | --- |
| `statement --no-references` | 312,000 | 154,000 | 322 |
| `statement` | 98,000 | 51,000 | 1,442 |
| `watch` | 147,000 | 63,000 | 2,004 |

At a load average above 170, with 600,000 transfers in 3,485 heights, the same reads at 60 ms gave 39,000, 12,000 and 20,000. Reads with references fetched 414 to 494 MiB from all validators'
archives together, ten times as much as without. Payloads of 2 KB were not measured.
