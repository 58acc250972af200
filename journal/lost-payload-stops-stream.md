# A stream stops at a lost payload

**Found by** a model tester, who reproduced this known limit. It needs more than f + k lost disks, as in a network restart beyond its bound. A stream with payloads then stops at that height with "retry later",
and `disk_loss_margin` is full.

**Not fixed.** A final answer such as `lost` would move the consumer's cursor on, and no validator can know that it is final. A holder that denies a chunk may still get it from its archive
or from a backup, and repair keeps trying for that reason. The margin concerns the payloads that still exist: lowering it for ever would block every later disk replacement, as it [once did](promise-check.md).

**Changed.** The error names the log line that shows a loss, and the way past it. The manual says what `/readyz` and the margin cover.

**Later.** That log line was the only sign of a loss, beside a full margin. `/status` now has `lost_payload_height_count`, with a metric and an alert.
The margin was also too high if the chunks returned, as from a backup: those heights stayed excluded, and only routine repair reached them. The first such repair now makes all of them count as lost again.
`unrecoverable_batches_stop_counting_as_lost_once_every_possible_holder_has_answered` covers the count and its reset.
