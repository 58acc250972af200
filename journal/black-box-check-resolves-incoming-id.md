# The black-box check stopped at a documented refusal

**Found** by a full run with seed 724835, which ended at a 409 from `resolve`.

**Cause.** The workload gives 4% of transfers another debtor's id, and one id in 16 has UUID version 4. Since `resolve-incoming-uetr.md`, resolving such an id of an incoming payment needs `?transfer_id=true`,
because `expired` would mislead a creditor. The check still expected 200, and rarely met the case.

**Fix.** The check records the refusal, and repeats the request with that parameter. Any other 409 still fails it, and the answer is checked as before. `check_uetr_refusals` compares each refusal with the ledger, and two mutations show that it can fail.
The first version compared it only with the workload. A model tester found that this accepted a refusal without a certified incoming transfer, and one of the member's own payment.
Another found that the second accepted a refusal before the incoming transfer was sent, and one of an own payment that had expired. It still accepts one of an own payment that only another process has reported.

**Test.** With only version 4 ids and ten times the reuse, the earlier check stopped, and this one passes.

**Also.** A link named `.venv` had been committed, because `.gitignore` matched only a directory. `.ci/run` then skipped its Python steps, and this check with them.
