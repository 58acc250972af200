# A lost first entry stopped a live stream for good

**Found by** a model tester. After `--accept-lost-history`, a payment from a lost height settled. From that block on, its creditor's stream got 503 and its statement exited with 3, although both started above all lost heights.

**Cause.** A completion's references are in the payload of its first entry. A stream waits for those, and no answer told a loss from an outage.

**Fix.** After 2 s, the read of such contents also asks the validators for their `LostHeights`: those not backfilled, damaged, without repaired chunks below a snapshot, or unrecoverable. An archive's outage adds none.
If so many report a height that the others have too few chunks, 87 of 120, the completion is delivered with the payload error `lost`. That takes more than f + k reports, and a silent validator counts as a holder.

| option | why not |
| --- | --- |
| deliver the completion after any failed read | an outage would make a bank book it without its references |
| require every validator to lack the entry | a survivor has the later heights, but their payloads are lost too, and most open payments are recent |

**Cost.** A new request. A read of completions' contents that takes over 2 s asks f + 1 validators once. After such a loss, each page with such a completion takes those 2 s.
The verdict states the present: if archives later restore the chunks, the same cursor gives the payload.

**Still open.** Such a payment cannot be cancelled or answered if no validator has its first entry. It ends at its deadline, or settles from its queue. The proposal is to build the request from the state.
A stream or statement of the lost heights themselves still stops.

**Test.** `completion_is_delivered_without_its_payload_only_if_too_few_validators_hold_that`.
