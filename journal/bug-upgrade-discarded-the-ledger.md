# The upgrade from 0.7.0 discarded the ledger, and no version told the two programs apart

**Found by** a model tester, before any release had the code.

**How it showed.** After a joint restart, each validator logged "the checkpoint is malformed; the ledger is rebuilt from height 0". A quorum then certified other headers for the old heights, and the audit called the result valid.
After a committee change no validator started. The older program deleted the history of an upgraded directory. Mixed programs connected, understood nothing, and reported `unknown` or "a false snapshot".

**Cause.** That code was written while 0.7.0 was unreleased, and so changed rule version 4 and several formats in place. No test could notice, because 0.7.0 had no golden files. Three things turned a decoding error into a fork:

1. The state had a new field, and expiries another order. Both now start with rule version 5.
2. A checkpoint whose checksum is valid, but which does not decode, counted as damage. The remedy for damage deletes the certificates, and with them the only evidence that the replay differs.
3. The versions of the directory, the client protocol, the peer protocol and the mesh were those of 0.7.0.

**Fix.** An undecodable checkpoint stops the start with `UndecodableCheckpoint`, and changes no file. All four versions are raised, so the programs refuse each other in the handshake, and 0.7.0 refuses an upgraded directory.

**Tests.** `testing/golden/files/0.7.0` has four ledgers that the released program wrote. `scheme.tar.xz` is built to contain what had changed: a block with 300 entries of one account, and expiries whose deadlines are in another order than their entries.
`crates/cli/tests/golden/release_0_7.rs` audits and resumes them, and completes each kind of open payment after the activation. `old_programs.rs` runs the released program against today's.
`undecodable_checkpoint_with_a_valid_checksum_is_refused_and_discards_nothing` covers the second cause.

**The lesson.** Write a release's golden files in the commit that becomes the release. Until they exist, every format change looks harmless.
