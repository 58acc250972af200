# A validator could be moved to an address that cannot work

**Found by** a model tester, as a lead.

**How it showed.** `committee set-addresses` accepted port 0, a malformed host and another validator's address. Peers then send to an address at which the validator cannot listen.

**Cause.** The ledger checks only that an address ends in a port. The ceremony's stricter check did not apply to later changes.

**Fix.** `set-addresses` and `change` apply the ceremony's syntax to each changed validator, and refuse an address that another validator of the resulting committee has. The ledger's rule is unchanged, so history replays.
`approve` does not repeat the check, so two concurrent proposals can still name one address. Another move repairs that.

**Test.** `move_to_a_malformed_or_occupied_address_is_refused`.
