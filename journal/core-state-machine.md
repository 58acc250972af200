# The shape of the validator's core

## Problem

Under full attack there is no spare validator, and 120 validators share 32 cores in the smallest
deployment that we measure. The core had to rejoin within a round trip, bound everything that a
Byzantine peer can send, and do about three pairings' worth of work a round.

Most choices below were made by argument before any code ran. Where nothing was measured, it says so.

## Bundles as inputs

Until 0.3.0 the gateway and the core shared the queue of bundles behind a mutex, so a poll's result depended on more than its inputs, and a recording of the inputs had no own batches.

| option | verdict |
| --- | --- |
| the core admits or refuses, in its output | a refusal would wait for a poll and its fsync, and the gateway could not refuse before it verifies a bundle. Not built |
| the core publishes its free weight | admission depends on the debtor's position in the queue, so that logic would exist twice. Not built |
| the driver's `BundleInbox` admits by a replica of the queue, which each output replaces | chosen |

A bundle that arrives during a poll now misses that poll's batch, and a full queue is refused until the poll that emptied it has returned.

## Messages for future rounds

| option | verdict |
| --- | --- |
| a window of future rounds for each peer | needs a second mechanism for peers beyond the window, and drops messages that are never sent again |
| keep each peer's highest round, verify lazily | would let f + 1 equal certificates replace a pairing, but loses the block bodies of skipped rounds |
| every proposal and vote carries its round's notarization; verify it on arrival and skip ahead | chosen |

The last has no buffer at all. Links are ordered and consensus messages come first in a frame, so an
honest peer's ACK for round r always arrives after the proof that r has begun, and anything for a
later round can be dropped. The price is one certificate check for each replayed round after a
cut-off, 0.45 ms each.

## Fewer signatures

Finalize votes, ACKs and READYs have none: links are authenticated, and third parties use the header
certificate. That leaves two certificates a round instead of three.

We also considered replacing the threshold notarization with a plain sum of shares and a bitmap,
which needs no interpolation. With shares on one polynomial that is not obviously sound: a sum over
77 indexes can lie in the span of 76 known shares. It would need a second set of keys, so we did not.

Statements are signed on every frame that depends on the log, not only on frames with votes.
Otherwise a disk restored to just after a vote could ACK a second digest undetected.

## Size of ACK and READY

120 batches a round make 4 KB of digests for each message. A READY nearly always names the digest that
its sender ACKed, so it is one bit. ACKs keep the full 32 bytes: the author chooses both colliding
batches, so 16 bytes would give only 64-bit security. ACKs are still about 40% of a frame at 30,000/s.

## Repeats have no entry

A repeated or conflicting ID leaves no trace in a block. The first receipt answers both, because the
client compares instructions. Executing a batch twice is then a no-op, so no "already included" set is
part of the replicated state, and every cache of repeats is only an optimization.

We wrongly assumed that repeats would therefore be cheap. See [repeated-ids.md](repeated-ids.md).

## Execution is not fsynced

A finalized block is durable at its q - f honest voters, with its batch digests. So the store syncs
only at checkpoints, and a restart learns finality again from the next finalized block and walks back by
parent digest. The same walk, anchored at a fetched certificate every 96 heights, is all of catch-up.

## Payloads are pulled

The first design pushed every payload to its creditor's validator. With 120 gateways and 120 creditors
that is as many packets as the mesh, for data that may never be read. A validator now asks the batch's
author when a client wants a payload, and reconstructs it if that fails. There is one read path and no
unsolicited data. Pushing was not built, so this was not measured.

## Idle rounds

Rounds never stop, because expiry and recovery need them. Slowing the tick when idle would spread the
proposals beyond the grace period. Holding the first vote does not: all proposals are already in, and the
first bundle releases the vote at once. An idle network makes one block a second.

## Timestamps

The first blocks had millisecond timestamps. While writing the traffic attacker we saw that this names
the proposer: its burst left in that millisecond. Timestamps are now whole seconds.

## Slow disks and the stall timeout

The stall timeout was 8 steps, which is 84 ms on a small local cluster. The black-box check found that with
100 ms fsyncs every validator then votes twice in every round: rounds advance, and none finalizes.

Commit 24518c3 doubled the timeout after ten unfinalized rounds. With fsyncs of 100, 200 and 300 ms a
transfer then took 4.5, 9 and 15 s. We replaced it, because an attacker that cuts the proposer's burst leaves
65% of rounds unfinalized and could inflate that timeout. The timeout is fixed again, with a floor of 320 ms,
which is its value for machines 30 ms apart. The same transfers now take 2.7, 3.2 and 4.8 s (one run each).
Slower disks than that still settle nothing until `tick_ms` is raised.
