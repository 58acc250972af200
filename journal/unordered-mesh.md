# The unordered mesh

With 10 cut-offs rotating over 11 validators, the ordered mesh of 38b1e2f certified nothing: a victim's free window ended before it had
read its backlog. The [new mesh](../docs/internals/network.md#mesh) makes every packet count by itself. fd17662 replaced the old one.

## Old against new

120 machines of 2 cores, 30,000/s, p50 / p99 in ms. The old mesh ran for about 10 s, and under attack without payload readers, so its job was easier.

| case | old | new, with readers |
| --- | --- | --- |
| no faults, with readers | 310 / 458, delivery p99 10,551 | 320 / 454, delivery p99 893 |
| `silent`, `alternate` | 482 / 715 | 578 / 1,103 |
| `silent`, `random` | 652 / 1,014 | 879 / 1,363 |
| `mixed`, `random` | 1,092 / 1,854 | 1,107 / 2,014 |
| `silent`, `rotate` | nothing certified | 1,381 / 3,152 |

## What was tried

Single runs of 7 to 12 s, which vary by about 20%.

| step | result |
| --- | --- |
| blind repeats every 10 ms to any lagging link | Good in the simulator (`rotate` 283 / 342) and on 30 machines. On 120 a receive livelock: 8,233 / 13,164. A packet costs 0.1 ms of CPU time there, so repeats made busy peers lag |
| blind repeats only to intermittent links, and pending READYs | `rotate` 1,600-2,066 / 2,843-3,977 |
| supports | a vote to its notarization fell from about 200 ms to 65-120 ms; `rotate` 1,430 / 2,499 |
| frame thread at niceness -15 | starved the clients: p99 2,030 without faults. -5 was kept |
| repeat interval 50 ms instead of 25 | `rotate` p99 1,982 and 2,191 against 2,628 and 2,621. A run of 30 s then gave 3,152 |
| tick 50 or 60 ms | within the noise |
| proposing on fewer than q READYs | rejected: it lets Byzantine authors invalidate honest proposals |

The simulator charges nothing for a packet, so it approved the design that collapsed. Runs of 8 s hid two further faults:

- **The client's congestion window took an attack for overload.** Under `mixed` and `rotate` latency exceeds the 1.5 s target at any load, so
  large banks fell to the minimum window: 114,762 unanswered, p99 18 s. An additive increase of 8,192 instead of 256 gave none unanswered, and p99 3.6 s.
  The effect on a real overload of 120 machines is not measured.
- **`flood` with `random` has a p99 of 10.7 s.** [The cause](payload-push.md) was found later.

[The next entry](rotation-and-cpu.md) takes these figures under 2 s.

## Other findings

On an overloaded machine the leak test's `most_repeats` detector once beat chance (z = 4.4).

Of 21,600 simulator seeds, 7317589 and 7323799 (`--validators 13 --duration 4 --families burst-cut`) exceeded the limit on median latency.
The grace period then started after q - k proposals. It now starts after n - f, and both pass.

Three other seeds reported a notarization without q votes. The checker missed a vote that reached the disk, with its
notarization, in an fsync that failed.
