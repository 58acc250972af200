# Wall clock steps

## Problem

Four of six clocks 3 hours ahead for 5 s put that time into the ledger, where it stays. Three clocks that stepped back during an idle round rejected all of the round's proposals, their
own too, and no new proposal ever comes. The simulator reproduces both when the guard is removed.

## Options

| option | why not |
| --- | --- |
| limit each block to its parent's time plus a margin | after an outage, ledger time crawls; with a margin per block, Byzantine proposers ratchet it |
| never follow a step | a validator that boots before NTP has synchronized stays wrong, and so does a suspended laptop |
| slew toward the wall clock | a year never converges |
| follow peers' timestamps alone | f + 1 is one wrong clock plus the Byzantine ones |
| **follow a step when f + 1 proposals confirm it, or after 15 minutes** | chosen |

A running validator's proposals carry its guarded time, so simultaneous steps confirm nothing, on any number of validators. A corrected clock is confirmed by the next round.
Two details came from thinking through stuck rounds:

- A round's proposals may be minutes old, so a forward step is followed as far as they reach, not only if they match it.
- Within a round a validator uses its highest reading. Otherwise the 15-minute rule would invalidate every proposal again.

## A backdated first block

Six of 78,000 seeds, such as 1799411334077, certified block 1 with a time one hour in the past, before any clock had stepped. A Byzantine proposer had the lowest tag, and
votes checked only an upper bound. Later blocks are bounded below by their parent's ledger time, but the genesis has no time.

A voter now skips a proposal of round 1 that is dated over 10 s before it began that round. The bound does not advance while the round waits for validators to start. Adoptions and overdue rounds ignore it, so
the round still ends. A bound in every round was not tried: it would make every validator with a fast clock dissent.

## What remains

A restart has no monotonic reference, so more than k validators that *start* ahead can still move ledger time. It then stands still until real time catches up. Letting it run on from the wrong value would keep expiry working
by duration, but it would never be right again.

Validators that restart with a corrected clock propose again under the same tag, while peers have voted under that tag for the old block. A needed validator may then accept no block that the others will vote for. Hence the rule for overdue
rounds, which gives up the clock check only with f + k + 1 votes, 10 s after the stall timeout.
