# A control that waited in an overloaded connector's socket undid a later one

**Found by** a model tester, as a lead in the code. A model developer then showed it on real processes.

**Steps.** 18,000 HTTP/1.1 callers overload a connector on one core. Send it a `low_balance_alert` of 1, and 1.3 s later send one of 2 to an idle connector of the same member.

| build | load | the earlier request | the account |
| --- | --- | --- | --- |
| before | 30,000/s | 200 after 1.8 to 2.5 s | **1**, in 4 of 4 trials |
| before, without [the queue](bug-connector-backlog.md) | 30,000/s | 200 after 9 and 11.5 s in two trials | **1**, in 2 of 4 |
| after | 30,000/s | 409 after 1.5 to 1.9 s | 2, in 4 of 4 |
| before and after | 1,000/s | 200 at once | 2, in 4 of 4 |

**Cause.** A request's [arrival interval](bug-paused-connectors-reorder-controls.md) covered a pause of the process, but not an overload's pause of its socket.

**Fix.** The interval begins with that pause. A busy HTTP/2 socket is paused again and again, so its bound must advance, or it could change a control only once in an overload.
A resumption therefore notes how many bytes the socket holds. All later bytes arrive after that time.

**Cost.** One system call for each resumption. On a saturated HTTP/2 connection, 2 of 8 changes that followed the previous one by 0.5 s got a needless 409, and the next attempt got 200.
A model tester also got needless 409s over HTTP/1.1: for a second after a socket's last resumption, each further change on it counts as delayed. That was 13 of 96 consecutive changes across the ends of two overloads, and 0 of 82 before the fix.
`known_issue_request_soon_after_the_last_resumption_counts_as_delayed` shows it.

**What is left.** On such a connection a request also waits for up to 3 s in its caller's send buffer. It has not arrived then, so it can follow a later one, [as behind a proxy](delayed-stricter-controls.md).
That happened in 12 of 22 trials. In each, the connector's kernel acknowledged it at most 0.4 s before the later one was sent. The wait for one of the 20,000 connection slots is not counted either.

**Tests.** `the_arrival_of_a_request_in_a_paused_socket_precedes_its_wait` and `arrival_in_a_paused_socket_follows_its_reads_until_the_pauses_end`.
