# A backlog never drained over a slow link to the archive

**Found by** a model tester (`slow_archive_backlog_never_drains`).

**How it showed.** After an outage, an uplink of 6 Mbit/s carried 136 MB in 210 s, and no segment moved.

**Cause.** A backlog starts four uploads of 8 MiB, each with a fixed timeout of 30 s. All four expired, and the retry was the same.
`object_store` had a second timeout of 30 s. Downloads of whole objects had both too, and there the scan could take three timeouts for a lost object.

**Fix.** Each direction's timeout doubles when it expires, and the library's is off. Fewer uploads after a failure would only have moved the limit to 2.2 Mbit/s.

**Test.** `upload_that_takes_longer_than_the_first_timeout_finishes`. **Cost.** On a link that has been slow, a connection that hangs during a transfer is
noticed after up to 16 minutes. Below 0.3 Mbit/s a backlog still cannot drain.
