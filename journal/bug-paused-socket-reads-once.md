# A long pacs.002 waited for the end of a connector's overload

**Found by** a model tester, in [the connector's backlog](bug-connector-backlog.md), which caused it. With TLS, 12,000 HTTP/1.1 callers overloaded a connector on one core. A short pacs.002 took 2.5 s, and one of 200 KB took 24 s, until the load ended. Before the backlog it took 7 s.

**Cause.** A resumed socket got one read, which is 4 KiB with TLS, and then waited behind all other sockets again.

**Fix.** An HTTP/1.1 socket has one request at a time, so it stays resumed until it writes.

On a busy machine the long pacs.002 then took 5.6 to 7.8 s, where a short one took 3.4 to 5.7 s. A message of 4 MB took 5.9 to 8.2 s in place of 24 s. Batches over HTTP/1.1 settle as many for each CPU second as before.

**What is left.** A new TLS connection waits for two or three turns. An HTTP/2 socket still gets one read in each, because it can hold 2,048 requests. Its turns are short among 8 connections. Among 8,000 over HTTP/1.1, the long pacs.002 over HTTP/2 took 5 to 8 s, against 2 to 4 s before the backlog. More bytes for each turn would let busy sockets overfill the queue; that was not tried. See `known_issue_a_multiplexed_socket_is_paused_again_after_one_read`.

**Test.** `a_resumed_socket_reads_its_whole_request_unless_it_is_multiplexed`.
