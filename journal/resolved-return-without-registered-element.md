# A resolved return of a CSV, JSON or command transfer paid

**Found** by a model tester, with the script `resolved_return_of_csv_payment_pays`. The debtor had registered `UETR`. A return with only `OrgnlTxId` was resolved before its original and got CH21, and the same bytes later settled. Release 0.3.0 has the bug.

**Cause.** A resolver wrote [closures](resolve-before-due.md) only after AG09, but a transfer that is no message needs no registered element.

**Fix.** It also writes them after CH21, if a `UETR` or `TxId` is stated. The answer stays CH21, because a corrected copy may have settled, and AB03 would invite a second return. At first it was AB03 where no original could exist yet, which [was wrong](resolved-return-after-key-loss.md).

Closing after every CH21 would be wrong: a closure under an `EndToEndId` alone stops the corrected copy with the `UETR`.

**Test.** `a_resolved_return_of_a_later_transfer_never_pays_although_it_lacks_the_registered_element` failed before the fix.

**Cost.** Such a resolution takes one commit.
