# A replayed document has other bytes under its `MsgId` after the upgrade

**Found by** a model tester. It is open.

**How it shows.** It breaks the promise that one `MsgId` always has the same bytes. Statuses and amounts do not change.

1. With 0.7.0, run `pelham cluster start`, settle any payment of member 0, and start its connector.
2. Save `GET /v1/transfers?cursor=1&documents=true&direction=both&rejected=true`.
3. Restart the validators and the connector with 0.8.0, and repeat the request. **Every `status_report` differs**, under the same `MsgId`:
   `OrgnlGrpInfAndSts` has become `TxInfAndSts/OrgnlGrpInf`, and a return's `OrgnlTxId` is its `RtrId` instead of the original's `TxId`. No `notification` differs.
4. Before `pelham rules activate`, run the network's first `pelham cutover set --end TIME`, with a time an hour ahead. Repeat the request 6 s later. **The documents of the earlier payments differ again**:
   a camt.054 has a `Dt` where it had a `DtTm`, and a pacs.002 gains `IntrBkSttlmDt`.

Step 3 changed 17 of 17 reports in each of four runs, and a restart with 0.7.0 changed none. Step 4 changed 30 of 32 documents, as it does under 0.7.0, and none after the activation. The activation itself changed none.
These two causes fit all changed documents in a record of an upgrade under load: 3,441 pacs.002 from below the upgrade's height, and 783 camt.054 from below that of the first cut-over, which 0.7.0 had set.

**Cause.** A streamed document is rendered at each read, and its `MsgId` depends only on its location and member. [The fix for `GrpSts`](bug-group-status.md) changed the rendering for every height.
Step 4 is the open part of the fix for the first business day: rule version 4 does not certify the height at which that day starts.

The upgrade steps describe the new pacs.002, but warn of a changed replay only for the camt.054.

**Proposed fix.** Restoring the old report for old heights would restore its wrong `GrpSts`, and a new `MsgId` would make a consumer process a replay twice. So state the exception in the upgrade steps:

> A replayed pacs.002 of an earlier entry has the new form under its old `MsgId`, and a camt.054 can differ too. Drop repeats by `MsgId` or location, and do not compare their bytes.
> If the network has no cut-over yet, activate rule version 5 before the first `cutover set`.

The command could also refuse a first `cutover set` under rule version 4.

**Test.** None yet. A golden streamed pacs.002 and camt.054 would show the next such change.
