# Combining certificates or verifying a peer's

## Problem

Each round has two threshold certificates: the notarization and the settlement certificate. No
validator may be the designated combiner, because the attacker would silence it. A validator often
holds q shares when a faster peer's finished certificate arrives, and can use either.

| option | commit | with both q shares and a peer's certificate |
| --- | --- | --- |
| verify | 86be9d4 | verifies the peer's certificate |
| combine | f7558fc | combines its own shares, and verifies the result |

Both combine when no peer's certificate has arrived, and both verify when they lack q shares.

## Measurements

The commits ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores and no
AVX-512. No run had a violation or an unanswered transfer.

```sh
pelham-bench run --validators 120 --rate 30000 --duration 12 --drain-timeout 5 --seed SEED \
    [--byzantine 33 --strategy silent --attacker static]
```

| faults | option | seed | p50 ms | p99 ms | certified/s | cores | rounds/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | verify | 1 | 841 | 2,020 | 27,299 | 29.8 | 6.61 |
| | | 2 | 654 | 980 | 28,228 | 29.7 | 7.29 |
| | | 3 | 624 | 1,105 | 28,386 | 29.4 | 7.35 |
| none | combine | 1 | 786 | 1,346 | 28,086 | 30.0 | 6.40 |
| | | 2 | 733 | 1,181 | 28,338 | 29.9 | 6.70 |
| | | 3 | 703 | 1,060 | 28,242 | 29.6 | 6.78 |
| 33 silent, 10 silenced | verify | 1 | 523 | 746 | 28,636 | 24.6 | 8.02 |
| | | 2 | 508 | 630 | 28,735 | 24.0 | 8.13 |
| | | 3 | 522 | 648 | 28,832 | 23.7 | 8.10 |
| 33 silent, 10 silenced | combine | 1 | 531 | 704 | 28,821 | 24.7 | 7.91 |
| | | 2 | 531 | 691 | 28,693 | 24.6 | 7.91 |
| | | 3 | 526 | 679 | 28,806 | 24.3 | 7.96 |

Without faults the machine is saturated, so the saved CPU time appears as faster rounds: the medians
are 7.29 against 6.70 rounds/s, and 654 against 733 ms at p50. The ranges overlap because of the
first row, during which the virtual CPUs waited for the host. Under attack the ranges of rounds/s
and p50 are disjoint, but the gain is only 2%. No difference in p99 is outside the noise.

**Choice: verify a peer's certificate when one has arrived.** The gain is small, and it costs no
code, because a validator that is behind needs the same path.
