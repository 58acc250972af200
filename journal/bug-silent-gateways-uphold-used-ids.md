# With one honest gateway, a false list of used ids was never refuted

**Found by** a review of [the rule of two denials](bug-one-gateway-refutes-used-ids.md), which caused it. It was not shown on real processes, because no strategy of the benchmark tells this lie.

**Cause.** If six of a small bank's seven gateways are Byzantine, one can call a new bundle a retry while the others ignore the requests for its receipts. No second denial arrived, so the payments ended `Unknown`.

**Fix.** Once every responsive gateway has been asked without the receipts, those that disputed the list are asked again, and one denial suffices. That takes up to 6.5 s with seven gateways. It replaces the special case of a single gateway.

**Test.** `one_denial_suffices_once_all_other_gateways_have_timed_out`.
