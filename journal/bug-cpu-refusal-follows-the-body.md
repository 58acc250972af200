# A connector that lacked CPU time read a whole body before it refused it

**Found by** a model tester and a review, in [the connector's backlog](bug-connector-backlog.md), which caused it. A message of 4 MB got its 429 after the upload, where the docs promise it after 16 KiB.

**Cause.** The backlog was asked only once a body had arrived.

**Fix.** It is asked at the start too, like the client's window. As with the window, a backlog that grows during an upload can still refuse that request at its end.

**Test.** `a_lack_of_cpu_time_refuses_a_payment_before_its_body_has_arrived`.
