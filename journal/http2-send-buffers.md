# HTTP/2 send buffers held responses without permits

**Found by** a model tester who attacked the fix of `unread-http2-responses.md`, which was incomplete.

**Symptom.** One connection with large windows and a slow reader held 1,797 unwritten blocks of 200 KB, 349 MiB, with all permits free.

**Cause.** The server buffers 400 KB for each stream by default. A smaller body moved there at once, which ended its permit.

**Fix.** The buffer is one chunk, so a stream without a permit holds at most 32 KiB.

**Test.** `http2_responses_beyond_the_send_buffer_hold_their_permits`, which fails with the default buffer.
