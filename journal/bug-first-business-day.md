# The first business day had two openings, and a document two contents

**Found by** model testers, on running clusters.

**How it showed.** On the day of the first `cutover set`, `--date today` and each entry's `business_date` included earlier payments, which the closed day's statement lacked. That command, and `member rename`, also changed a streamed pacs.002 or camt.054 under its `MsgId`.

**Cause.** The ledger's first day starts at a height, but clients knew only times. A stream rendered its documents with the newest names.

**Fix.** From rule version 5 the configuration has `first_day_height`. An earlier block has no business date, and `today` starts there. A streamed camt.054 names banks as a statement does, from the genesis.

A hash in the `MsgId` was rejected: a consumer that drops repeats by `MsgId` would book a replayed entry twice. Starting the closed day at midnight was rejected too, because its certified totals start at the height.

**Still open.** If the first cut-over was set under rule version 4, nothing certified states that height until the day is closed, and the configuration of those blocks cannot change. Entries before it keep the date that they have always shown.

**Tests.** `no_block_before_the_first_business_day_gets_a_date` and `known_issue_a_cutover_of_rule_version_4_gives_earlier_blocks_a_date` in `crates/payments/tests/payments/business_dates.rs`; `crates/cli/tests/connector/scheme/days.rs`.
