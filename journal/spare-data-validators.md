# Giving the data steps k spare validators

Under full attack exactly q = 77 honest validators are reachable, and a batch needed 77 ACKs and then 77 READYs. So every batch waited twice for the
slowest validator, which was usually a victim that had just been released. A validator that is paused 91% of the time cannot verify and fsync
everyone's batches at all, which held the ledger to 2,000 transfers/s. A prototype with 67 ACKs showed the gain, but kept the 34-of-120 code and ignored equivocation.

## The code

67 ACKs less 43 losses leave 24 chunks, so new bundles use 24-of-120 and sign that number. A flag in the bundle's layout carries it, so old bundles keep their digests.
Validators accept only the current code in new batches, so there is one threshold and not one for each batch. The only old batches that could meet the new
threshold are those replayed from a log after an upgrade, and they are not ACKed again.

d is at least 2, not 1. At n = 6 the formula gives plain replication, which doubles every small network's payload bytes to gain one spare validator.

After a committee change, added validators hold copies of earlier chunks, and I first counted ACKs by distinct chunk. The simulator then lost a payload: an added validator can be removed again, and no limit counts that as a loss. So only indexes of the genesis count as holders. The count is d + f + k of the genesis, less its vacant indexes.
The ledger already keeps f + k + vacancies within the genesis's f + k, so the limits on committee changes and the arithmetic of `disk_loss_margin` did not change.

## Two digests under one name

34 honest ACKs suffice, so 87 honest validators can make two digests available. A block has one hash of all its digests, so m such names leave a voter 2^m candidates.

| option | verdict |
| --- | --- |
| a digest or a short tag for each batch in the proposal | proposals must have one size, so 3,840 slots. A short tag can be ground |
| bar the author for good once f + 1 ACKs show another digest | each of 33 authors still spoils rounds once. It needs durable state, and an honest author that ever equivocated after a restored disk would be barred for ever |
| an XOR of the digests in place of the hash | linear, so a fetched digest list could be forged |
| **that XOR beside the hash, keyed with the tag** | chosen |

The selector is a hint and the hash stays the commitment, so safety does not depend on it. The voter solves a linear system over GF(2), and only if a name has two
digests. A cap of 14 batches an author keeps the unknowns 40 below the 512 equations. No bar, no evidence and no durable state are needed.
With the solver disabled, `equivocated-batches` stops the simulated ledger in round 3. With it, that strategy costs what `split` alone does.

## When to propose

The prototype's alternative was to propose on any 67 READYs. That is unsound for liveness: 33 Byzantine and 10 partially cut senders can show 67 to 33 timely
proposers while the other 44 see 33, which splits every round that one of the 33 wins. The old rule (READYs and unresponsive peers number q) is sound, but link states do
not show a Byzantine validator that withholds READYs, or a paused one that still acknowledges packets. So the rule now also counts *stragglers*, whose
READYs were overdue for more than f + k authors. Fewer authors would let the Byzantine and impaired ones frame a timely validator.

The same counting gives a path without READYs: 110 ACKs contain 67 timely ones. I did not let untimely validators count toward those 110. Under a moving attacker about 25
honest validators look untimely, and selective ACKs would then make a batch proposable that most validators never find available. A wrong straggler only delays a READY that was really sent.

Cost model, n = 24, `mixed` with `random`, 6,000 transfers/s, three seeds; p50 / p99 in ms from the gateway to the certificate:

| | |
| --- | --- |
| q ACKs | 670 / 1,230 |
| q - k ACKs | 626 / 1,203 |
| and stragglers | 632 / 1,139 |
| the unsound rule, as a bound | 632 / 1,139 |

The path without READYs gained nothing by itself (290 against 292 ms without faults), because ACKs missed the frame after the batch's.

## Not built: ACKs as short tags

They were [built later](shorter-rounds.md#control-bytes), and the path without READYs was deleted.

ACKs are 34 bytes a batch. A 64-bit universal hash under a fresh key would do for a validator that has the batch. But a Byzantine author can leave 53 honest validators
without it, and those learn the digest only from ACKs and READYs. Sending full digests to every peer whose ACK is missing saves under half of the bytes under attack, and makes the message
differ for each recipient. Fetching by name puts a round trip before the vote, which lets any author split rounds.
