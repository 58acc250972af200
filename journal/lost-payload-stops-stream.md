# A stream stops at a lost payload

**Found by** a model tester, who reproduced this known limit. It needs more than f + k lost disks, as in a network restart beyond its bound. A stream with payloads then stops at that height with "retry later",
and `disk_loss_margin` is full.

**Not fixed.** A final answer such as `lost` would move the consumer's cursor on, and no validator can know that it is final. A holder that denies a chunk may still get it from its archive
or from a backup, and repair keeps trying for that reason. The margin concerns the payloads that still exist: lowering it for ever would block every later disk replacement, as it [once did](promise-check.md).

**Changed.** The error names the log line that shows a loss, and the way past it. The manual says what `/readyz` and the margin cover.
