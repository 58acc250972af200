# A replaced validator counted toward "newest"

**Found by** a model tester, with the reproduction script `replaced_validator_serves_stale_reads`. A replaced validator that had never learned of its replacement, and two cut-off ones, made `balance` return an old state.

**Cause.** A client starts with the validators of the genesis, and kept its connections and their answers even when other answers showed a later epoch.

**Fix.** A poll ends with the configuration as of its highest header. If that changes any validator's key, the poll is repeated. A read connection is replaced once its validator's key differs from the configuration's.
Claims of an absence need a poll of the last 10 s, which a busy client makes in the background.

That first fix assumed that one of the answers shows the new epoch. A second tester's script, `replaced_validator_with_byzantine_serves_stale_reads`, got all three from before it: the replaced validator, a cut-off one and a Byzantine one.
So the poll of a starting client waits for n - q + f + 1 answers, which include an honest signer of the change. Within the fault bounds that many answer. After 2 s it accepts f + k + 1, so that reads work in an outage;
such an outage, or further replaced validators that keep running, can still give an old height.

**Tests.** `a_new_client_asks_more_than_three_validators_of_six`, and `a_replaced_validator_and_two_impaired_ones_do_not_establish_the_newest_height`, in which three listeners replay old certified answers.

**Cost.** A command connects to 77 of 120 validators in place of 44, and starts 2 s later without a quorum. One more read for each poll, a second poll for a new client after a committee change, and a poll before the first look-up after a pause.
