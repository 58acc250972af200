# Unread HTTP/2 responses held memory and streams for ever

**Found by** two model testers, with a client that answered pings and granted no window, as HTTP/2 libraries do while their application is blocked.

**Symptom.** One connection grew the connector to 1.7 GB with 300 pages. Another kept all 64 event streams open, so every other consumer got 429.

**Cause.** A page's permit ended with its handler, before the body was written. And the only sign of a stalled HTTP/2 consumer was a missing answer to a ping.

**Fix.** A response holds its permit until the body is written, and hands that to the server in chunks of 16 KiB. A stream whose chunk waits for 10 s is reset.
Closing the whole connection was rejected, because a proxy carries other consumers and submissions on it.

**Test.** `unread_http2_responses_hold_their_permits_until_their_streams_are_reset`, which failed before. The testers' reproduction scripts are `unread_http2_responses_grow_memory` and `http2_stalled_streams_stay_open`.

**Cost.** One more copy of each response.
