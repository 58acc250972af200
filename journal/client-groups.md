# The client submits groups, and decides from one entry

Supersedes `overlapping-submissions.md`, `overlapping-approvals.md`, `marker-blocks-resubmission.md`, `marker-of-stale-bundle.md`, `own-guard-after-rotation.md` and `library-repeats-0.2.0-message.md`.

**Problem.** The client imitated three things that the ledger lacked. Guards imitated atomicity, and stayed behind when their payment was skipped. A marker entry in each bundle told a submission its own entry,
which doubled the entries of lone payments and needed look-ups. A retry whose envelope differed was compared by reading its payload, so a conflict cost a read, and a lost key left it unknown for ever.

**Decision.** A `Transfer` is one group. Its result follows from the entry under its own id, in `matching.rs`, which performs no I/O, so that an in-memory ledger runs the same rules.

| question | chosen | rejected, by argument |
| --- | --- | --- |
| who closes an id whose key is in use | the client, in the pending bundle, when it signs the remainder | the caller: three interfaces would each repeat the rule. The bundler's queue: it is closed once the client is dropped |
| when | at `PartlyExecuted` | at the key's entry: gateways send older blocks first, so each retry of a duplicate would send a needless close |
| a lost slot | `Conflict` with the slot's entry | a fifth variant of `TransferResult` breaks each program that matches on it |
| a slot that names the transfer itself | a close, which is skipped | reporting it as lost would let a gateway that hides the payment make a return take the next slot and exceed its original |
| the remainder | encrypted and signed again from its transfers | cutting it out of the encoded bundle, as before, needs a second description of a group |
| own entries | an optional nonce of 8 bytes | a nonce in each instruction would pass the 82 bytes of a plain one |
| an entry without a fingerprint | compared by its payload | a test of `Kind::Legacy`: other signers may omit the fingerprint too |

A fingerprint's key counts as lost only after the configuration and the key file are read again. Otherwise a process that started before a rotation would accept another payment as a retry.
A retry after a rotation still reads the payload once, but only for the receipt's opening, and its result stands if that read fails.

**Gateways.** Closes and notices used to be rejections, which cost five times their weight in credit: 17 full bundles at one of 6 gateways, against 81 now. Returning their credit was rejected, because they need no funds,
so even a suspended member could flood with them. The default limit and rate limits count groups, which raises a pacs.008 with two keys from 3,333 to 10,000 a second. A flood within that limit can therefore make three times
the entries, but the limit for authors still counts each key. That was not measured under load.

**Tests.** `gateway/tests/service/{groups,fingerprints,nonces,authority}.rs`.
