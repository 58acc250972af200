# A `submit` token learned whether a payment is at a location

**Found by** a model tester of [the scope for locations](bug-submit-token-lists-payments.md).

**How it showed.** A pacs.028 with a guessed `ClrSysRef` and a false `OrgnlUETR` got "OrgnlUETR is not that of the payment at" for a used location, and "has no payment at" for another.

**Cause.** The status and the reason code were equal, but the text named the check that had failed. A pacs.002, a pacs.004 and a notice use the same selection.

**Fix.** For a token without `read`, `hide_selection_failures` gives one text to each AG09 and each pending inquiry of a message that states a location. No selection or outcome changes.

| rejected option | why |
| --- | --- |
| every location needs `read` | a program that states one beside its references would get 403 |
| one text for all tokens | a bank would no longer learn which reference differs, or that a key is lost |

**Test.** `a_submit_token_gets_one_report_for_used_and_unused_locations` sends all four messages to a real connector.

**What stays open.** A used location takes more reads, so the response time can differ. `known_issue_the_response_time_shows_whether_a_location_is_used` shows one more round trip on a simulated clock.
