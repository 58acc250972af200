# A valid cursor was refused as beyond the ledger

**Found by** two model testers, with the reproduction scripts `valid_cursor_refused_in_outage` and `valid_cursor_refused_in_cut_off`. A certified height got 400 or exit code 2 in an outage or a cut-off.

**Cause.** The check took a wait of 2 s that timed out, after a poll of up to 1 s ago, as proof that the height did not exist.

**Fix.** A height is refused only after a new poll, a block certified after that poll, one more second, and a second new poll that is still below it. A halted ledger disproves nothing, because an unreachable validator
may hold the only certificate: the answer is 503 or exit code 3. A read with `--validator` asks that validator first, so it works in an outage.

**Test.** `a_halted_ledger_disproves_no_height`.

**Cost.** A mistyped height is reported as unavailable while the ledger is halted. Its refusal costs two polls.
