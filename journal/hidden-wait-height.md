# Byzantine shares hid the height at which peers waited

**Found by** a model-made code review. It was not reproduced on real processes.

**How it would show.** After a long stall, validators [wait at different heights](long-stalls.md#validators-that-wait-at-different-heights), and one that is ahead must sign the lower height again. It did so only for the *highest* header with f + 1 final shares.
f Byzantine shares on its own height, sent only to it, made that the highest. With no spare voter, nothing was certified until the wait's timeout of 30 s.

**Fix.** It also signs again each header with f + 1 final shares at a height where execution may wait, up to eight. More than the 16 shares that peers keep would evict each other for ever.
The condition for signing is unchanged: f + 1 final shares prove that the header is final and correct.

**Not covered.** If the honest validators wait at three or more heights, with at most f at each, no header has f + 1 shares and the timeout ends the wait. That takes earlier timeouts or restarts during a catch-up of over 1,000 blocks, and Byzantine validators cannot cause those.

**Test.** `byzantine_share_on_a_later_header_does_not_hide_the_height_at_which_peers_wait`, which fails without the fix.
