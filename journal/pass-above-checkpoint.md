# A resumed pass could make a start truncate the history

**Found by** a model tester reading `write_copy`; it was not reproduced on processes.

**Cause.** A pass covered the executed height, which a crash lowers to the checkpoint. The resumed pass found those heights unreadable, and wrote copies whose totals have no record length.
A start took the length of the records' file from the copy of its checkpoint's height, and truncated the file to zero.

**Fix.** A pass covers only heights up to a durable checkpoint, and one that 0.3.0 began waits for such a checkpoint. The writer takes its lengths from the original summary.

**Test.** `pass_waits_for_a_checkpoint_above_the_damage`, which fails without the wait.

**Cost.** A pass starts about one second later, and not while the network is stalled.
