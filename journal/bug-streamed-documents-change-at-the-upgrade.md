# A replayed document has other bytes under its `MsgId` after the upgrade

**Found by** a model tester. Step 4 is fixed, and step 3 has no fix.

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

**Fix of step 4.** `cutover set` refuses a network's first cut-over until rule version 5 is active. A network that has one keeps its command. Test: `a_first_cutover_needs_rule_version_5`.

**Why step 3 has no fix.** A replay of an entry that 0.7.0 has streamed can have only one of three forms:

| form | result |
| --- | --- |
| the old bytes | repeats the wrong `GrpSts`, which rejects or settles a whole message. It would also reach every new entry until some height, and nothing certifies the height at which a bank replaced its connector |
| new bytes under a new `MsgId` | a consumer that drops repeats by `MsgId` processes the entry twice |
| new bytes under the old `MsgId` | only a consumer that compares bytes notices. Statuses and amounts are equal |

Only the third gives no wrong answer. The upgrade steps state it. The documents that a cut-over of 0.7.0 has changed had changed before the upgrade.
