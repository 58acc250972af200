# Completions were read at a quarter of the rate of immediate payments

**Found by** a model tester. A stream read 1,260 completions a second with their references. At 3,000 two-phase payments a second, a creditor whose stream paused for 6 s never caught up, and its payments expired.
Larger caches had since made that script pass. But a stream or statement that starts after the reservations has none of them in its cache, as after every reconnection.

**Cause.** `attach_first_entries` made one look-up by id for each completion, 64 at a time.
`PaymentStream` also read the missing contents of one page at a time. A current stream has a page for each block, and a read takes longer than a round. That second cause was found by reading, and is not measured alone.

**Fix.** A completion has the cursor of its first entry, so the request `EntriesAt` returns up to 512 of those with their proofs. `PaymentStream` makes one read for all pages that have arrived, and for at most 32 MiB of contents. A page could need 1 GiB before.

Four validators and a connector on eight busy cores. 40,000 payments of 2 KB are accepted in random order, and each read starts after the last reservation. Each cell has two reads.

| payments a second | immediate | completions before | completions after |
| --- | --- | --- | --- |
| `pelham statement` | 8,829 to 9,161 | 2,181; 2,010 | 6,299; 7,361 |
| `/v1/stream` with payloads | 7,085 to 8,149 | 1,869; 1,173 | 6,748; 6,516 |

With a pause of 12 s in the tester's script, the stream's lag is 1.5 s after 8 s, and 0.2 s after 13 s.

**Option not taken.** Pages of the account's entries need no new request. But payments complete in any order, so each batch could read all open payments' blocks again.

**Tests.** `missing_first_entries_share_a_request` counts the responses. `first_entry_cannot_be_omitted_altered_or_substituted` and `cursors_that_descend_repeat_or_name_no_entry_are_refused` cover the new request.
