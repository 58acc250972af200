# A vacant index counted as a silent peer

**Found by** a model tester, with the script `vacant_index_hides_lost_payloads`. After a removal and a network restart with lost payloads, `lost_payload_height_count` stayed 0 and the replaced disks never became ready.

**Cause.** `is_unrecoverable` asked every index of the genesis, and took each missing answer for a possible chunk.

**The same mistake** was in `infer_settlement`: a vacant index counted toward an unreachable quorum that may be settling. With one vacancy, q - 1 stopped validators and a recovering one, `settlement` was `unknown`, so `PelhamSettlementStopped` did not fire.

**Fix.** Both count only the validators of the newest epoch. With an outdated epoch a height may be reported as lost too early; nothing is deleted, and its repair is retried.

**Correct as they are.** `disk_loss_margin` counts a vacant index as a lost disk, like the availability thresholds. A request to one fails at once.

**Tests.** `vacant_index_is_not_a_possible_holder_of_an_unrecoverable_batch` and `vacant_index_does_not_count_toward_an_unreachable_quorum_that_may_be_settling`.
