# Links to names with two addresses kept flapping

**Found by** a model tester, after [the first fix](late-lookup-breaks-link.md). With one unreachable address for each name, a cut-off of 2 s made links flap for up to 45 s, also with instant look-ups.

**Cause.** If one end sends to the unreachable address, the other gets no acknowledgement and leaves its working one. Each then breaks the link for the other in turn.

**Fix.** An address that has worked for 4 s is kept for 4 s of a failure, and the others for 1 s. Following the source of the peer's packets was rejected, because whoever copies a packet can choose its source.

**Test.** `address_that_has_worked_is_kept_longer_while_the_name_has_it`, seen to fail with the preference disabled.

**Cost.** If a name keeps an address that has failed, the change to its next one takes 4 s longer.

**Open.** After both ends have restarted, neither has a preference. A second tester saw them flap if the unreachable address is the lower one. Keeping an address by a coin toss each second was tried and undone:
links took 4 to 17 s to settle in eight restarts, against 2, 3, 4 and 40 s without it. `known_issue_two_ends_without_a_preference_can_alternate_out_of_phase` shows the cause.
