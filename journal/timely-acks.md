# Proposals on timely ACKs

Supersedes the speculation of [proposals on ACKs](speculative-proposals.md), and the verdict on the 110-ACK path in [shorter rounds](shorter-rounds.md).

## Problem

A speculative proposal included every batch with 67 ACKs, which Byzantine validators can show to some validators only. Five rules bounded the damage, but two things remained:

- **I5.** Up to four rounds in a row could fail although a timely validator had the lowest tag. A run of 13 unfinalized rounds, which extends a timeout, then had a chance of 0.36^9 = 1 in 10,000.
- **I1.** A proposer read its rank to choose between two blocks. Both were built and had one size, so the time, size and destination of the proposal did not depend on the tag. Nor did the checks, or the first vote.
  But the choice decided which batches the voters lacked, and so who fetched and who adopted. I1 does not cover those later messages, but each needed an argument of its own.

## Options

| option | verdict |
| --- | --- |
| stop after one unfinalized round | One forced failure still gives 0.36^12 = 4.5 in a million, and a validator learns of a failure a round late |
| extend timeouts only after 16 rounds | It keeps I5, by moving the number. Runs of 13 would be as frequent as before |
| voters wait for a batch that they lack | Some honest voters always find it available and vote, so the round is split anyway |
| a voter accepts a batch that it stores itself | q such votes are q ACKs, so it is safe. But an author then splits every round by leaving out one voter |
| **propose only what is proven** | chosen |

The proof is 67 ACKs that remain without any f + k senders, which is 110. It had been deleted because it never fired: the proposal left on the 77th vote. Three things make it fire now.

| change | why |
| --- | --- |
| Validators that are known to be untimely count as senders, and so do those whose last proposal missed the first vote | Under full attack those are 43 or more, so the threshold is again 67 |
| A proposal waits up to the ACK wait for the previous round's prompt voters, while their ACKs could make another batch proposable | Without faults, that brings the 110 |
| Short ACKs count for a digest that any READY names | Otherwise an author could leave out ten timely voters, who could not read the ACKs. Speculation had that hole too |

The first version of the wait ended at 110 voters. One missing ACK among them then cost a batch a round, and 23% of the batches lost one.

## Cost

Simulator, n = 48, no faults, `--cpu-percent 70 --rate 3000`, one seed of 5 s; p50 / p99 ms from the client's scheduled time.

| longest wait | round | latency |
| --- | --- | --- |
| none | 66 | 297 / 382 |
| 6 ms | 70 | 249 / 351 |
| 12 ms (kept) | 71 | 238 / 354 |

On 120 machines without faults at 15,000/s, one run each, p50 / p99 were 227 / 330 ms, against 238 / 350 with proposals on 67 ACKs.
On starved machines the 110th vote came 44 ms after the 77th, and 95% of the batches lost a round. That was with the first meaning of untimely, and was not measured again.

So a round without faults is up to 5 ms longer than with speculation. In return no rule reads a rank, the trust, credit and rate rules are gone, and networks of every size propose on ACKs.

## One slow validator beyond k

The proof credits each validator that looks untimely, so it has no margin. With k absent and one more whose proposals miss the collection, an author sends its batch to one holder fewer than availability needs,
and the coalition ACKs it only toward f honest validators. Those propose it, and the others cannot vote for their blocks.

Simulator, n = 24, k absent, three seeds of 20 s. Cells are the finalized share of the rounds. The tuned strategy is not committed.

| added delay of one honest validator's packets | `split` | `selective-acks` | the same with q - k - 1 running holders, without the slow one |
| --- | --- | --- | --- |
| none | 71% | 70% | 68% |
| 25 ms | 70% | 69% | 63% |
| 50 ms | 70% | 67% | 49% |

That is k + 1 impaired validators, and costs only time. A cap of f + k on the credited ones would not help, because the Byzantine validators look timely.
