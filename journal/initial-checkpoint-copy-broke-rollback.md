# Release 0.4.0 took the initial checkpoint copy for damage

**Found by** a model tester, with the script `downgrade`. After a kill before the first checkpoint, the audit of 0.4.0 exited with 1, and its start warned of damage.

**Cause.** [An earlier fix](audit-without-checkpoint-files.md) wrote the initial state to `store.checkpoint`. For 0.4.0, that file proves that a manifest has existed.

**Fix.** A separate file, `store.no_checkpoint`, marks such a store, and 0.4.0 ignores it. It is removed once the first copy is durable, and at each start with a checkpoint.

**Test.** `a_store_without_a_checkpoint_has_no_checkpoint_copy` fails without the fix.

**Cost.** One failed `open` for each checkpoint. If 0.4.0 writes the first checkpoint, the marker stays until the next start of this release. Until then the audit misses the loss of both checkpoint files, as that of 0.4.0 does.
