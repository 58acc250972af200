# The test of a hanging token assumed a reset of the library

**Found by** CI, in `payments_wait_for_a_token_that_fails_and_then_hangs`. It waited 90 s for the log line "no signature within", while the payment had settled.

**Cause.** The test was wrong. It hid the token, waited for "no token matches", restored the token with a PIN file that blocks, and expected the next signature to hang in a login.
The signer has 8 threads, each with a session, and skips the reset that closes all sessions within 1 s of loading the library. A session that survives signs without a login, which is correct.

**Wrong guess.** The design review blamed the 1 s alone. But with the connector's clock slowed to 0.3, the old test passed 3 of 3 runs, and 12 of 12 without.
A program that signs n times, hides the token, signs, restores it without a PIN file and signs twice more showed a second condition:

| signatures before | library loaded for under 1 s | for 1.1 s |
| --- | --- | --- |
| 3, 8 or 12 | both fail | both fail |
| 6 | the second succeeds | both fail |
| 7 | both succeed | both fail |

So the failing attempt must fall to a thread without a session, and a later one to a thread that has one. An attempt in an open session makes SoftHSM drop the key for all sessions.

**Fix.** The signer logs each reset at the debug level, and the test keeps the token hidden until it sees one. Each wait now fails at once if the payment has ended, and a failure keeps the connector's log.

**Test.** The same one. It passed 50 of 50 runs, on cores that compilers kept overloaded. No idle machine was available; the table's last column is the evidence for fast runs.
