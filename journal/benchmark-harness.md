# The benchmark's harness

The figures are from one 32-core machine that was shared with builds and other clusters.

## Cutting validators off

An attacker may move twice a round, with no gap and no overlap, and the sender must not notice a drop.

| option | verdict |
| --- | --- |
| run `nft` for each move | not built: 5 to 29 ms in earlier measurements, and the program may be missing |
| drop on output | not built: the sender gets an error, and TCP treats it as local congestion |
| `tc netem` for loss | the kernel here lacks it; a rule that compares a random number does the same |
| fixed input rules, with address sets updated over netlink | chosen |

Swapping 10 victims for 10 others is one transaction: median 115 us, p99 195 us, maximum 230 us over 300
moves. The table is owned by the netlink socket, so a killed benchmark leaves no rule behind.

On separate machines a victim cannot silently drop its own outgoing packets, so every machine follows
the same seeded schedule and drops on arrival. The rules match the validators' ports, which keeps a
victim's co-located clients online. A victim's outgoing bulk connections look like those clients',
and are not cut. Clock differences make each move overlap the last by that much.

The first capture filter passed only TCP, and captured no frame once the mesh used datagrams. The leak
test then reported "no better than chance" with a chance of 0%. An end-to-end test now requires that
the size leak is caught.

## Checking every transfer in little memory

A submission and its payload are pure functions of the seed and an index, so the generator keeps one
24-byte answer for each. The checker sorts the answers by position and joins them with the stream of
certified blocks. It runs after the load, so it takes no CPU from the measurement; checking during the
load would bound memory but would disturb the figures.

Across machines the answers would be gigabytes. Each machine instead writes one count and one additive
checksum for each height, and their sums must equal those of the replayed ledger. At a height with
unanswered transfers only the counts are compared. A result file had 22 KB for a run of 10 s and 181 rounds
with a capture.

## The generator's cost

At 30,000 transfers/s of 2 KB and n = 40, the whole process used 0.63 cores with 8 client threads and 0.68
with 3, one run each. The largest items were BLAKE3 (15%), copies (6%) and Reed-Solomon (4%) in the
client library; generating payloads and recording answers were about 4% together. That is well under the
budget of 2 cores, so it was not optimized.

## Cleaning up

A signal handler cannot cover SIGKILL or an aborting panic. The validators therefore get the kernel's
parent-death signal, and a child process removes the data directory when its pipe from the benchmark closes.
