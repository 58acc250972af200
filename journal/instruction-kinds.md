# Instruction kinds and atomic groups

Supersedes the guards of `iso20022-duplicates.md` and `guards-of-a-refused-transaction.md`, and the marker entries of `overlapping-submissions.md` and `overlapping-approvals.md`.

## Problem

The ledger knew one operation. Clients imitated keys, notices, closed ids and registrations with the amount 0, the creditor 65535, the currency `XXX` and UUID version 8.
A guard was committed before its payment, and stayed if that was skipped or rejected. `crates/payments` grew from 4,323 to 11,609 lines in three releases to live with that, and the list of ways to pay twice grew with it.

## Decision

An instruction has a kind, and a group of one instruction and up to two keys is skipped whole if any of its ids is used. Keys get entries only if the payment takes effect.

### One codec for old and new instructions

| option | cost | verdict |
| --- | --- | --- |
| a second instruction type, chosen by the block's version | every consumer of `Entry` becomes generic or matches on two types; five stored formats need a version | no |
| a kind byte before the 65 old bytes | old bytes no longer decode, so logs, peers' batches and history need a second reader each | no |
| flags in the highest byte of `payload_length` | that byte was always 0, as a payload has at most 65,536 bytes. Old data *is* an instruction without flags | chosen |

Sizes on the wire, pinned by `types/tests/types/instructions.rs`: 65 bytes for an old instruction, 82 for a transfer with a fingerprint, 98 for a pacs.008, 50 for a key, and at most 149.
A decoder refuses flags that do not match the fields, so an instruction has one encoding, and no bit of a stored entry can flip unnoticed.

The same device extends the bundle (a third marker debtor), the state (a flag in `entry_count`) and the ledger (`is_state_committed` became an enum with the same first two codes). No stored format needed a migration.

### The leaf

A leaf has at most 127 bytes, because two BLAKE3 blocks hold that after the leaf prefix, as they held the old 68.

| option | why not |
| --- | --- |
| 68 bytes and a hash of all new fields | one more hash for every payment, since each has a fingerprint |
| fingerprint and references inline, and a truncated hash of the rest | 19 to 27 bytes remain, so a debtor could find a collision in 2^76 to 2^108 steps |
| **the new fields inline if they fit in 59 bytes, and otherwise their full hash** | chosen. Every kind of rule version 4 fits, a `duplicate` close with all optional fields exactly |

### The entry table

Entries no longer have one length. Padding each to its leaf would take 135 bytes with the proofs; an index of group lengths at the table's end takes 93 for a plain transfer and 61 for a key (76 before).
It costs a second small read for an old receipt. The index ends with a byte that no outcome has, which tells it from an old table without a new field in the fixed-length summary.

### Replays without the index

I first thought that the ID chain could still stand in for the index: a group is new if its id is the chain's next. That is wrong in exactly the case that the design creates on purpose.
A payment is skipped for its key, and its close then takes the *same* id, so the chain's next id names the payment. I then relied on the replay's fallback to the real index after a wrong header. That was wrong too:
if a payment is skipped for its key and then repeated without it, either copy gives the same header. A backfill marked the wrong copy as executed, and its audit failed for good.
So the replay and the audit share one rule. They look a key up unless it is among the next entries, so only rejected and skipped payments cost a read. `execution/tests/execution/groups.rs` runs all three implementations on colliding ids.

### Finding a key's look-up

The executor looks up all ids of a block in advance. It first found a claim's result by searching forward for an equal id, which was linear while only the claimed id was searched for.
With keys, a member can make the search fall behind by naming later payments' ids as keys. One block of 115,000 such instructions took 22.6 s, against 0.66 s with distinct ids (one run each, on a busy machine).
A claim now carries its instruction's index, and the two blocks take 0.06 and 0.09 s.

### Smaller choices

- A close and a marker never expire. An expired close would use up the id with another answer than the one that its client had decided on.
- A `nonce` field tells a submitter its own entry. The marker entries that did this cost an id for ever, and a look-up.
- Funding stays the operator's transfer with a signed amount. Separate kinds would have changed every released receipt consumer for no gain.
- Past balances apply postings without the funds check. With the check, any rule that nets payments would make a correct validator report its disk as damaged.
