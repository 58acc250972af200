# The ceremony accepted an IPv6 validator among IPv4 ones

**Found by** a model tester. It had no script.

**How it showed.** That validator could never join.

**Cause.** A validator that is listed under an IP address listens on it and sends from it, so it reaches no address of the other version. Each address was checked alone.

**Fix.** A plan's mesh addresses must not mix the two versions, and neither must its service addresses. `committee change` and `set-addresses` had the same gap, and now refuse a change that begins such a mix.
A network that already has one, with wildcard listen addresses, can still be changed. DNS names are not resolved for the check, and are the way from one version to the other.

**Tests.** Two cases of `plan_refuses_cards_that_an_older_program_accepted`, and `ipv6_validator_among_ipv4_ones_is_refused`.
