# A client's reading of the validators' clocks ignored k

**Found by** a model tester, as a lead from reading the code.

**How it showed.** In a test, two of six validators reported an hour too much, and a transfer's default lifetime was 70 minutes instead of 10.

**Cause.** The median of 2f + 1 clocks withstands f wrong ones, but k honest validators may also have booted with a wrong clock.

**Fix.** The client takes the (f + 1)th lowest of 2f + k + 1, which withstands f + k fast clocks. Withstanding as many slow ones would need more answers than f + k silent validators leave. Those matter only beside a slow local clock and an outage, and then only expire a transfer.

**Test.** `f_plus_k_clocks_do_not_extend_a_lifetime`, which failed before.

**Cost.** If the local clock or the newest header disagrees with the first answer, a client needs k more answers before it signs. No more than q are needed, without which nothing settles anyway. In a reduced committee that was [wrong](client-clock-in-reduced-committee.md).
