# A read timeout discarded a page that had arrived

**Found by** the design review, while it looked for the cause of a failure of `stream_page_that_exceeds_the_read_timeout_arrives_with_few_copies` in CI.

**How it showed.** A read on a slow link ended with "no validator answered" although its page had arrived, or downloaded the page again.

**Cause.** The timeout raced the whole read, including the verification of certificates on another thread. It was extended only if a message had *partly* arrived at the instant of the deadline, and a complete page has not.

**Fix.** The timeout now ends only the wait for responses, in every fetch and in a stream. Each response that has arrived is verified, also after the deadline.
`read/page_timeout.rs` replaces the two copies of the extension. It also samples the progress an eighth of the timeout before each deadline, which covers the decoding of a page that has just arrived.

Rejected: to extend the deadline from the last byte of any message. Refusals and other reads' responses on the same connection would then keep a hopeless read alive for 30 timeouts.

**Test.** `a_page_that_has_arrived_is_verified_although_the_read_timeout_passes` occupies the only blocking thread until the deadline has passed. Without the fix it gets the timeout. No test covers the earlier sample, whose window is the time of one decoding.

**The failure in CI.** Its output is lost. Its 12 s equal three attempts that each ended at the timeout of 4 s, which this bug or a starved thread explains.
The tests of `slow_links.rs` run on a paused clock, and their loops of 3 and 8 attempts are deleted. The named test passed 50 of 50 runs on overloaded cores.
