# Damage at the end of the batch log keeps the store

**Problem.** One bad byte after the replay position set the whole batch log aside and discarded the store, so the validator fetched all history and all chunks again. An unreadable sector there stopped every start.

**Decision.** The log continues in a new segment, and a new checkpoint moves the replay position there. Only the heights of the skipped segments become suspect. The vote log is replaced as before, because ACKed batches may be gone, and its manifest is removed first so that a crash cannot keep it. A read error counts as damage once it has happened twice.

**Rejected.** Resuming the replay after the bad group would keep the unexecuted batches' chunks. It needs a search for the next frame, and repair restores those chunks anyway.

**Kept.** A store without a checkpoint still starts like an empty disk, because a snapshot is faster than a catch-up from height 0.
