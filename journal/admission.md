# Admitting batches when 33 authors flood

## Problem

A Byzantine bank can sign valid junk. With one full batch a round from each of 33 authors, every
validator would verify, fsync and execute several times the honest load.

## Options

| option | verdict |
| --- | --- |
| only a limit on each batch | the limit must allow a large bank's bursts, so 33 times the limit is far above capacity |
| a limit on each block | a Byzantine proposer includes everything in 30% of rounds, and the ACK work is already done |
| shrink limits when rounds are slow | the attacker controls how slow rounds are |
| a token bucket at each ACKing validator, lightest author first | chosen |

The bucket holds 10 full batches a tick. Light authors may overdraw it. Without that, the waiting
flooders take each token as it appears, and an honest batch waits a step for the next one.

## The default batch weight

It was 8,192, chosen for the highest throughput. On 120 two-core machines under `mixed`, three flooders
then made up about 40% of the bytes that a validator received (by calculation: 3 x 530 KB a round), and
a validator that returns from a cut-off must read its backlog before it can vote. The bucket cannot help,
because the bytes have already arrived. [separate-machines.md](separate-machines.md) has both settings' runs.

## Chunk repair made overload permanent

Repair took up to half a core when the ledger's rate was low, and its estimate of the rate halved each
second. Overload lowered the rate, repair took that for idleness, and opened 34 TLS connections for each
reconstruction. One machine, 30,000/s for 15 s, `split` with `alternate` at 150 ms:

| repair's load estimate | certified | service threads |
| --- | --- | --- |
| starts at 0, halves each second | 139,000 of 450,000 | 44% of all CPU samples |
| starts high, falls 15% a second | all, p99 1,271 ms | 7% |

Another benchmark shared the machine during the first run, which made it worse, so the table
overstates this change's own gain.

That was not enough. At 5,000/s the share was 4%, and it rose to 50% once the load stopped, on each of
120 validators that share 32 cores. Under `equivocate` with `alternate` the disk served 33,000 chunk reads
a second and reads timed out. The mistake was to treat all missing chunks alike. A validator that merely
missed a batch is not among its q holders, so only one that lost its disk now repairs quickly.
