# After the loss of many batches, only some heights were marked as unrecoverable

**Found by** a model tester, on real processes. It is open, and needs more than f + k lost disks.

**How it showed.** Five of six validators lost their disks and archives, with 230 to 300 batches. The repair marked 36 to 97 heights as unrecoverable, and no more in 120 s. `/readyz` kept failing, and a stream could stay at 503 at a completion, where it should report `lost`. With a few batches the same steps passed. The unready validators also show with 0.7.0.

**Cause.** Suspected, and not verified: the repair spends its peers' download budgets, `is_unrecoverable` counts a peer that answers `Unavailable` as a holder, and `record_unrecoverable_heights` returns at the first such height.

**Fix.** None was tried.

**Test.** None.
