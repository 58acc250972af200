# The executor's cost for each transfer

## Problem

With 120 validators on one machine, the executors took 3.1 cores where those of 0.6.0 took 1.8. Every validator executes every transfer on one thread, so that also limits the network.

## Cause

An `Entry` has 168 bytes in memory, and had 72. Execution read each instruction and each entry in many separate passes, and wrote the entries to memory that was in no cache. So the time went to waiting for memory, not to the new rules:

| finding | change |
| --- | --- |
| `Arc::make_mut` writes atomically even to a unique value, and so waits for all earlier stores | `triomphe`'s `Arc`, which only reads |
| a copy of an entry or a currency code on the stack was read back in other widths, which also waits for them | entries are built in place, and codes are compared in the widths of their stores |
| leaves, activity and the ID chain each took a pass | one pass in chunks of 128, and prefetches of the next instructions and entries |
| the list of entries doubled, and was copied, at the first completion | the answers are counted first |
| a search of the currencies mispredicted five times for each payment | a table of hints |
| each chunk of a table was hashed alone, with most SIMD lanes idle | all dirty chunks share the calls |
| a look-up tested each run's range of IDs twice, although no range excludes a random ID | the filters come first |
| a search of a sorted map followed two pointers for each step, and compared tuples | an array of first keys, and one integer for a pair |

## Figures

`benches/payments.rs`, look-ups included, in µs for a block: the medians of three runs on a busy Intel Xeon, which vary by about 10%. The steps were measured in two groups, not each alone.

| block | before | passes, hints, SIMD, filters, maps | also no atomic write, and prefetches |
| --- | --- | --- | --- |
| 2,000 transfers | 1,741 | 1,585 | not run |
| 20,000 transfers | 17,999 | 16,749 | 13,531 |
| 2,000 reservations and acceptances | 6,870 | 5,906 | 5,483 |
| 2,000 transfers among 10,000 accounts × 18 currencies | 21,406 | 21,061 | 18,604 |

Building entries in place, and indexing bundles while they are cached, then gained 2 to 3%, which is within that noise. Before this last step, on a quiet AMD EPYC of 32 cores, in three alternating runs with random IDs:

| ns for each transfer | 0.6.0 | now |
| --- | --- | --- |
| `benches/execution.rs`: execution, history and look-ups | 518 to 567 | 506 to 619 (medians 546 and 525) |
| 6 validators at 60,000/s: executor thread | 540 to 600 | 710 to 790 |
| the same: look-up threads | 155 to 170 | 115 to 135 |
| the same: flushes and merges | 105 to 115 | 110 to 120 |
| the same: p50 latency, ms | 220 to 222 | 170 to 171 |

So a loop with warm caches is as fast as in 0.6.0, and the thread of a real validator is still a third slower. Its profile is flat: rules 26%, the ID set 15%, leaves and trees 12%, encoding 8%, writes to the page cache 10%, and page faults 9% while the caches of a 10 s run fill.
The floor is about 250 ns: 45 for three compressions in 16 lanes, 100 for the kernel's copy of 110 bytes, 60 for the ID set and 40 for the rules.

## Wrong guesses, and what is left

- A profile of a build without link-time optimization showed calls of one-line functions, which the released program lacks.
- Reading the postings back from the new entry, to avoid its copy on the stack, only moved the stall.
- Encoding the history while preparing was rejected without a run: it replaces one cold read by a cold write and a cold read.
- The next large step is an `Instruction` whose rare fields are out of line. Every crate reads those fields.
- With 10,000 accounts, 600 credits to different accounts copy most chunks of three tables, or about 2 MB a block.

## The target of 3% is missed

One more pair of profiles, with 6 validators at 60,000/s of 128 bytes on a busy machine, had 510 ns for each transfer in 0.6.0's executor thread, and 690 ns now. All threads of a validator together took 10% less than in 0.6.0.
No function has over 6% of the thread. The extra 180 ns are copies and encodings of the longer entries (about 50), the checks of controls and day totals (about 40), page faults (about 25), and further passes over the entries.
Merging the checks would gain at most 4%, so nothing was changed. The rest needs the smaller `Instruction`.

With 10,000 accounts and 18 currencies, a block of 1,500 transfers took 5.8 ms. About a third of that copies and frees chunks of the tables, and a sixth waits for the first read of each creditor's keys, balances and state.
Smaller chunks were rejected without a run, because every block clones the list of chunks. Prefetching those reads could save about 1 ms of a p99 of 250.
