# A stream from the observer delivered nothing on a slow link

**Found by** a model tester.

**How it showed.** Behind 1 Mbit/s, `watch --observer` downloaded 7.5 MB of a backlog in 60 s and printed nothing. `--validator 1` delivered 31,666 transfers from 1.9 MB.

**Cause.** A read that named the observer left `Fetch::next_answer` before the timeout that an arriving page extends. Each retry started the page again.

**Fix.** It uses that same timeout, which also no longer cancels the verification of a response that has arrived.

A read that only *prefers* the observer keeps its fixed half of the read timeout. With an extension, an observer that trickles would hold each page for 30 timeouts and never be suspended, although the validators can serve it.
On a slow link such a stream therefore works, with about twice the bytes.

**Test.** `page_from_the_observer_that_exceeds_the_read_timeout_arrives` in `crates/gateway/tests/service/slow_links.rs`.
