# A stream downloaded the payloads of its older reservations twice

**Found by** a review of a run on starved machines, and then measured.

**How it showed.** A creditor read 100,000 reservations of 2 KB with `open=true`, and accepted them. Its connector then downloaded 2,008 bytes for each completion, against 203 with 20,000 reservations. So a creditor's link carried twice the load just when it was behind.

**Cause.** A completion shows its payment's references. The stream kept the whole payload for that, and 96 MiB hold 32,000. But with `open=true`, or without `payloads=true`, a completion does not repeat the payload.

**Fix.** Such a stream keeps only the checked references of a reservation, so about 200,000 fit in the same budget. `PaymentStream::next_page_with` asks its caller before it reads a payload again.
The same run then downloads 146 bytes for each completion, and the connector's peak memory is 511 MiB instead of 487. With 233,000 reservations among 580,000 open payments, it rose from about 740 to 910 MiB.

**What stays.** A stream with `payloads=true` and without `open=true` needs the payload at the completion. A queued payment's references are parsed on the formatting threads, after the stream has moved on. In both cases, and in `pelham watch`, a payment beyond the latest 32,000 is read again.

**Test.** `an_evicted_payload_is_not_read_again_if_the_caller_has_its_content`.
