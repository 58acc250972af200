# An archive outage stopped every new message

**Found** by a model tester, with the reproduction script `archive_outage_stops_messages`. A plain transfer settled meanwhile.

**Cause.** Each process first read the member's registration, one of its oldest entries, and a receipt needs the archived block.

**Fix.** The registration and the member's history are repeated in the id of a *summary* entry. A process asks which of the 18 possible ids are present, which f + 1 validators answer from their ID index. The markers of aliases are read in the same way.

**Test.** `outage_stops_no_message_of_a_member_whose_registration_is_archived` failed before the fix.

**Cost.** One more commit at a registration. A member that registered with 0.3.0 needs the archive once more, for its first message of each type.
