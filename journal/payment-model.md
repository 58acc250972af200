# A seeded model of payment identity

Supersedes "The model test" in `payment-identity.md`.

**Problem.** The [rules of identity](identity-by-entry.md) are claims about every order of concurrent requests. Their tests needed a cluster each, and could choose neither an interleaving, a crash point, nor the used id that a gateway shows.

## Options

| option | verdict |
| --- | --- |
| random requests against processes, as before | a failure does not replay, and a run takes seconds |
| an abstract model of the rules | the earlier one omitted key loss, old payloads and messages with several transactions, where the three bugs below were |
| a hand-written executor that picks the next task | the selection of an original sleeps on tokio's clock, so it needs a runtime anyway |
| **the real code on one thread, under tokio's paused clock, with a seeded length for every wait** | chosen. A seed has 40 concurrent requests, sends each transaction once more, and takes about 6 ms |

`pelham_payments::Ledger` is implemented on `pelham_ledger::Ledger` and on `Transfer::build_group` and `handle_entry`. Only the loop around those is the test's own.

The checker compares requests as values, and rebuilds the set of used ids from the requests that made the entries. It reads no fingerprint, reference hash, key or slot, so a wrong one cannot agree with itself.

## Does it find a missing rule?

These are the failed seeds among 0 to 999. The first eleven bugs wrap the code under test, and stay as a test. The others were edits of production code.

| removed rule | failed seeds | properties |
| --- | --- | --- |
| the ledger tests a group's keys; only gateways still do | 32 | a reference settles twice in 22, and returns exceed their original in 16 |
| keys only on settlement | 102 | a distinct payment gets AM05 |
| the close after a used key | 463 | an answer changes in 111 |
| never answering from a key | 901 | a rejected request has settled in 765 |
| the comparison of values | 449 | answers contradict the balances in 320 |
| of fingerprints | 436 | ACSC for another payment |
| of reference hashes | 228 | the same |
| slots | 354 | returns exceed their original in 266 |
| a slot's amount | 350 | the same in 253 |
| a return without a `RtrId` fills its slot | 83 | a possible copy settles |
| reading old returns | 250 | an old return pays again in 62 |
| by hand: a return without a `RtrId` must be the first | 97 | a possible copy settles |
| by hand: the sum of the lower slots | 325 | returns exceed their original |
| by hand: keys only on settlement, in the ledger | 174 | a distinct payment gets AM05 |
| by hand: the comparison of an original's references | 728 | the status or the return of another payment |
| by hand: an invalid transaction gets its id's answer | 95 | an answer changes |

## What it found

| seed | bug | fix |
| --- | --- | --- |
| 17, and 13 in 1,000 | After a key loss, a pacs.008 got ACSC from a CSV row with its id and values, where it had got AM05 | Only a message has reference hashes, and that comparison needs no key |
| 196, the only one in 3,000 | A return with an old return's `RtrId` and another amount got AM05 without a close. After a key loss the same bytes paid | It closes its id |
| 36790, the only one in 60,000 | The repeat of an id within a message got AM05 or its own check's reason, and never named the payment under that id, which can be the repeat itself | Always AM05, with the first one's outcome |

After these fixes, seeds 0 to 199,999 pass.

## Wrong guesses

At first 169 of 3,000 seeds failed, and old returns paid twice. The model's stale reads went back to before the cut-over, which `Submission::settle_message` excludes by waiting for it.
So that wait is needed for safety, and the model assumes it.

## What the checker permits

No client can decide these, so the checker names each one, and accepts no other change of an answer.

- After a key loss, a different payment with the same id, references and values gets the earlier one's outcome, flagged as unverified. It had got AM05.
- After a key loss, an old payment's references are not compared, and an old return stops every further return of its payment. Its copy gets AM05, or the answer of its `RtrId` if a new request has used that. It can itself be returned by its location.
- A status request from before its member's registration can select another entry afterwards: AB03 became AM05 with `ORIGINAL-RJCT-AB03` in 3 of 60,000 seeds.
- A refusal uses no id, so it can be followed by any answer. That includes AM05 for a repeat within a message.

The model omits bundling and hedging, encryption, notices, a second currency, and the migration of releases 0.1.0 and 0.2.0, which is not behind the trait. Tests on processes cover those.
