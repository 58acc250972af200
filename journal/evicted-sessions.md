# Evicted connections kept their descriptors

**Found by** a model tester, on real processes.

**Symptom.** One member opened more than its 64 connections, each with reads that wait for a height. The validator leaked about 170 descriptors a second and exited with "Too many open files".
Repeating that against each validator halted the network. A bank with many connectors could cause it by accident during an outage.

**Cause.** The listener evicted a connection with `shutdown(2)` and then stopped counting it. Only the session could close the descriptor, and it learned of the eviction only from a read or a write.
A session that waited for its member's read quota did neither.

**Fix.** The listener now closes the descriptor itself, so the limit holds whatever a server does with a connection. Gateway sessions and peer sessions also end on the eviction, which frees their memory and their position in the quota's queue.

Counting evicted connections until their owners close them was rejected: at the limit the listener would have to stop accepting, and one stuck session would then lock out everybody.
The status server and the committee server already abort their oldest tasks.

**Tests.** `eviction_closes_the_socket_of_a_server_that_neither_reads_nor_writes` and `evicted_session_ends_while_it_waits_for_the_members_read_quota`. Each failed with its half of the fix removed.
The tester's reproduction script, `evicted_sessions_exhaust_descriptors`, and its control pass.

**Cost.** One uncontended lock for each read and write of a socket.
