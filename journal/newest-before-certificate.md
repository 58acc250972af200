# A new command could miss the previous command's receipt

**Found by** a model developer, as a cause of flaky tests: three of six validators answered a new command's poll from before a change whose receipt the previous command had just printed.

**Cause.** Each validator combines a certificate by itself. One that has signed a header may get the other shares later than the gateway that sent the receipt, and reported its older certified height meanwhile.

**Fix.** The poll at a command's start, before a refusal, and for a doubtful cursor uses the new request `SignedHeader`. A validator answers it once it has the certificates of all headers that it had signed at the request's arrival.
That poll asks n - q + f + 1 validators, which include an honest signer of each certificate. The wait ends after 1 s, once for each height, so reads work while the ledger is halted.

**Test.** `a_new_client_waits_for_the_certificate_of_a_signed_header`.

**Cost.** Up to a round at the start of a command. Periodic polls and look-ups do not wait, so a running connector's reads can still be up to 1 s old, as documented.
