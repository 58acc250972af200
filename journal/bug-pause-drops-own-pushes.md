# A pause of pushes added the own validator's payloads to a full link

**Found by** a model developer, in the fix for [a saturated downlink](bug-downlink-stays-saturated.md). A two-phase creditor whose downlink was 83% used never recovered from an outage of 2 s.

**Cause.** A stream that is behind pauses all pushes, and reads each payload from other banks' validators. That included the pushes of its own validator, which cross no link between banks. With 7 validators the pause thus raised the link's load from 25 to 29 Mbit/s, and took its spare capacity.

**Fix.** A pause leaves the own validator's pushes on.

Real processes: 7 validators in sites 30 ms apart, 1,500 two-phase payments a second to one creditor, whose downlink loses nine tenths for 2 s. One run each, side by side on a busy machine. Cells are the time until the p99 of the final outcome is under 2 s.

| downlink | the limit: twice the spare capacity's time | before | after |
| --- | --- | --- | --- |
| 30 Mbit/s | 18 s | not within 30 s | 10 s |
| 31 Mbit/s | 15 s | not within 30 s | 4 s |

Without a limit or an outage the link carries 23 to 29 Mbit/s, and the p99 is 0.6 to 1.2 s.

**Cost, and what is left.** If a client reaches its own validator over the congested link, that validator's pushes still overtake older payloads. The gain is that validator's share of the load, so it is small in a large network.
On both links the first 8 s had a p99 of up to 3 s without any outage, before and after: a client learns only from a backlog that its link is tight.

**Test.** `stream_gets_only_its_own_validators_pushes_while_it_is_behind` replaces `stream_gets_no_pushes_while_it_is_behind`, and fails without the fix.
