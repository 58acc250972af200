# A validator with a hung disk counted as voting

## Problem

With one `fdatasync` of the batch log blocked, a validator kept voting, because no vote waits for that log. Its peers showed a spare validator and `/healthz` passed. After the spare one was stopped, no payment settled.

## Options

| option | verdict |
| --- | --- |
| stop voting while any disk operation is overdue | peers would notice without a new message. But slow disks are correlated, as in a merge, and the votes are still useful |
| let peers infer it from missing ACKs and header shares | an idle network has no ACKs, and a validator co-signs headers without executing |
| time each system call | a long fsync of a merge is no fault, and a restart would repeat it |
| **time the two tasks that settlement waits for, and tell the peers** | chosen. Any other hung write blocks the frame thread, or fills the executor's queue of jobs |

A report changes only the sender's own entry in `/status`, so a liar gains nothing. `/healthz` asks for a restart, so it waits 60 s for the executor, and never fails for its first block,
which may upgrade a whole history.
