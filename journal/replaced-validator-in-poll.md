# A replaced validator counted toward "newest"

**Found by** a model tester, with the reproduction script `replaced_validator_serves_stale_reads`. A replaced validator that had never learned of its replacement, and two cut-off ones, made `balance` return an old state.

**Cause.** A client starts with the validators of the genesis, and kept its connections and their answers even when other answers showed a later epoch.

**Fix.** A poll ends with the configuration as of its highest header. If that changes any validator's key, the poll is repeated. Of f + k + 1 answers, replaced validators can supply all only if that many
are replaced and still running; their keys are then outside every bound, and the genesis file needs their successors' addresses. A read connection is replaced once its validator's key differs from the configuration's.
Claims of an absence need a poll of the last 10 s, which a busy client makes in the background.

**Test.** `a_replaced_validator_and_two_impaired_ones_do_not_establish_the_newest_height`, in which three listeners replay old certified answers.

**Cost.** One more read for each poll, a second poll for a new client after a committee change, and a poll before the first look-up after a pause.
