# The observer is a member's client with a validator's store

**Problem.** A supervisor or an auditor could get the whole ledger only as a copy of a validator's disk, or by reading whole blocks within 6 MB/s of a validator's budget. A bank's statements and reports ran on the validators too.

## Who may download

| option | verdict |
| --- | --- |
| a list of observers' keys in the configuration | rejected. It needs a new operation, a rule version and its own rotation, to guard entries that every member can read already |
| a list in each `validator.toml` | rejected. 120 operators would have to agree by hand, and a revocation would never be complete |
| a key that a member has certified | not built. It would keep a paying key off the machine, but listeners admit only listed keys |
| **any current key of an account** | chosen. `member add` and `member suspend` give an account that only reads, with four eyes, rotation, revocation and PKCS#11 |

A late member now also sees batches: their authors, clock readings and the lengths of references. Every founding member's validator does.

## The transport

The peers' protocol would have needed only a new name in the handshake. But its dialer learns committees from the resharing code, and has no key rotation or token.
So five of its requests ride in one client request, and the client library supplies the connections. The gateway refuses all others, which keeps chunks and uncertified blocks private.
A request for a height waits for it there, and a client's poll says how far behind the observer is. One validator's word cannot.

The client's connections do not measure a saturated link, so on a slow one an observer repeats requests that a validator would extend.

## What it reuses

The snapshot, the spans of the backfill, the executor, the fetcher, the scrubber, the archive, the gateway and the audit are the validator's. New are the loop that feeds the executor, and the status.

- Its log is never replayed. A restart downloads up to 256 heights again, which saves the block records and a recovery.
- It has no option to start at the genesis. The backfill executes the same blocks, and a ledger with lost history has only snapshots. The backfill checks no signatures; the audit does.

## How clients read

Giving the observer an index among the validators was rejected: its word must never count toward an absence or the newest height, and every count would have needed an exception.
It is asked first for answers that have a proof, and for nothing else. So it needs no pinned key, and an impostor learns only what is asked.

## Measurements

On a quiet machine of 32 cores, at 30,000/s of 2 KB, in milliseconds. docs/operations/observer.md has the last row in full.

| state | validators | p50 without, with | p99 without, with |
| --- | --- | --- | --- |
| blocks read from the log, the observer on the validators' disk, always as the second run | 6 | 66 to 75, **72 to 87** | 97 to 104, **103 to 129** |
| the same, with 6 observers on a nearly saturated machine | 40 | 155 to 222, 198 to 203 | 265 to 483, 417 to 654 |
| blocks from memory, the observer on a tmpfs, in alternating order | 6 | 67 to 76, 69 to 72 | 101 to 109, 100 to 110 |

**Wrong guess:** that the backfill's handler was cheap enough for every block. It read each batch's record again with its chunks, which at n = 6 are many times the batch.
The last row changed three things at once, so the gain of each is not known.

**Ceiling.** At 200,000/s the observer and its reads took 0.57 cores. A validator's budget gives one observer 80 MB/s, or about 800,000 transfers a second, so its executor, which is the validators', should be the limit. That was not reached.

**Not tested:** a power loss of its disk, and its exit on a certified block that is forged. The store and the signature check have those tests by themselves.
