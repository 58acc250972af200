# `key rotate` waited for its timeout although the rotation was applied

**Found by** a model tester, with the reproduction script `key_rotate_hangs_after_gateway_crash`. The member's gateway crashed after it had sealed the rotation, and the command exited with 3 after 60 s.

**Cause.** An action's outcome came only as the answer to a copy of its bundle. That is signed with the key that the action revokes, so every other gateway refused it.

**Fix.** From the first second on, the client also looks the id up, with whichever key is current. Signing the action again would not serve an operator, whose approval by the old key no longer counts.

**Test.** `an_action_is_found_although_no_gateway_answers_its_bundle`. **Cost.** One look-up a second while an action is pending.
