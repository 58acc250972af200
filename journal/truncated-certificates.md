# A truncated segment of certificates stayed unreadable after a pass

**Found by** a model tester who attacked the new damage report, with the reproduction script `truncated_certificates_stay_unreadable`.

**Cause.** A copy without a certificate falls back to the original slot, and ignored only local damage there, not that of an archived segment. And a slot just beyond the truncation counted as never written, so the pass did not fetch it.

**Fix.** The fallback ignores both. A read that ends early in any segment but the last is damage.
That alone made it worse in the script: a start took the absent slots for torn ones, and filled the gap with zeros. It now reports them instead.

**Test.** `truncated_certificates_are_restored_after_their_move_or_a_restart` fails without the fix. The script and its control pass.

**Cost.** None.
