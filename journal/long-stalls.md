# Resuming after a stall of any length

## Problem

After 3,850 rounds without a finalization, execution never resumed. The store served at most 16,384 unexecuted blocks and dropped the newest, and the chain kept 1,024 rounds at each end.
Each slow round had several votes, so the blocks in between were in no validator's memory. They were all in the logs, but nothing could find them.

Reading the path for a stall of *any* length showed four more limits.

| limit | effect | now |
| --- | --- | --- |
| batch locations had no cap | memory grew with a stall, and with a long catch-up | they overflow to disk with the blocks |
| the backward walk kept every block | the same | it keeps 64 digests for each doubling of the distance; a test walks 50,000 blocks with under 4,000 entries |
| one request in four walked backwards | three failed requests for each 128 blocks | 29 in 32 do |
| a receipt holds at most 16,384 headers | transfers of the stall's first blocks had no receipt, for ever | execution waits for a certificate every 512 heights |

The last fix needed another. The signing state evicted its lowest block, which after a stall is the one being executed.

## Options for serving the blocks

| option | why not |
| --- | --- |
| a larger cap | moves the halt |
| stop rounds after N unfinalized ones | only a later round can finalize them |
| scan the log from a sparse index | 16 rounds of a loaded log are megabytes for each lookup |
| a file indexed by round and author | 2 KB a round of sparse file, from the executed height to the tip |
| **a hash table in an unlinked file** | chosen: 8 MiB of heads, no sync, no format, and a restart rebuilds it from the log |

Its chains grow by one read for each million items. That is slow only after about a million loaded rounds without execution.

## The wait for a certificate

Signing every 256th header without waiting is not enough. The fastest validator and f Byzantine ones make f + 1 shares on the tip, everyone co-signs, and lower shares are dropped.
Waiting without a timeout can deadlock: after a clean shutdown nobody executes the awaited block again, so nobody has its header. The wait ends after 30 s and 8 rounds.

In the simulator, four validators resume from a stall of over 18,000 rounds, and a restart of all, within the 20 s that any run gets.
With the old cap of 16,384 blocks that run never executes past height 9. Without the wait, its longest gap between certificates is 952 heights; that
nothing bounds the gap then is from reading the code, not from a run.
That test first took 172 s. The simulator's own finality check was quadratic; it now takes 26 s.

## Lying peers

Two of the first 40 seeds of the `stall` family failed: n = 10, 12,900 rounds, and Byzantine peers that lie in responses. Settlement had resumed, but two validators were still up to 2,600 blocks
behind after 20 s. They were fetching blocks that were on their own disks. A request for blocks now goes to the own store first, and both seeds pass. Requests for certificates still come
before it. Otherwise a validator that rebuilds its store from its log would fetch none, and could prove nothing.

## Validators that wait at different heights

Seed 1799405060423 failed on ad56559. After a stall and restarts, six validators waited at height 512 and two at 1,024, and two were silent. The two had signed 512 long before, but each validator keeps only
a peer's last 16 shares, so neither height had a quorum until the wait's timeout. A validator now signs the highest header with f + 1 final shares again if its own share is missing there. The seed passes.
