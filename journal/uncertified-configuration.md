# Answers rested on the genesis, or on a cached configuration

**Found by** three model testers, with the reproduction scripts `genesis_fallback_pays_wrong_bank`, `balance_omits_currency`, `settled_payment_rejected_in_outage`, `balance_omits_added_currency`,
`settled_message_rejected_in_outage` and `command_keeps_genesis_configuration`. A command that started in an outage of 2 s paid the wrong bank, rejected a settled payment or omitted a balance.

**Cause.** `Client::connect` fell back on the genesis without saying so, and commands kept that copy. A connector used whatever its gateways had last pushed, however old.

**Fix.** The fallback is deleted. The poll of f + k + 1 validators now also proves the configuration as of its height.

| program | rule |
| --- | --- |
| a read command | waits for the poll, or exits with 3. With `--validator` it takes that validator's configuration |
| a paying command | waits as long as for an outcome. Without a configuration its submissions are aborted: nothing is sent, outputs say `unknown` or PDNG, and a refusal of a name or a file exits with 3 |
| the connector | checks a request at once against what it has, for admission. It accepts it under a poll of at most 5 s ago, and refuses it only under a poll that started after the request. A changed configuration repeats the check |

A 503 for submissions would have been simpler, but callers of the released API know only 504 and PDNG as "send it again". The age of 5 s lets a busy connector poll in the background, so that no payment waits.
A change inside those 5 s is concurrent with the payment in any case, because it can also fall between signing and execution.

**Tests.** `governance/outages.rs`. Five older tests ran commands without any validator and expected checks against the genesis. They now start validators, and assert the same. A reviewing tester noted that three no longer proved that nothing is sent, so they also compare all balances.

**Cost.** Each poll reads the configuration once more. A connector [polls continually](idle-connector-latency.md), and every refusal of a name costs a poll. `submit --check` and `/v1/network` need f + k + 1 validators,
a settled repeat gets 504 where one gateway could have answered it, and in an outage a mistyped argument is reported only after the timeout.
