# The black-box check stopped at a documented refusal

**Found** by a full run with seed 724835, which ended at a 409 from `resolve`.

**Cause.** The workload gives 4% of transfers another debtor's id, and one id in 16 has UUID version 4. Since `resolve-incoming-uetr.md`, resolving such an id of an incoming payment needs `?transfer_id=true`,
because `expired` would mislead a creditor. The check still expected 200, and rarely met the case.

**Fix.** The check repeats the request with that parameter, only if its own workload has sent a transfer with that id to that member. Any other 409 still fails it, and the answer is checked as before.

**Test.** With only version 4 ids and ten times the reuse, the earlier check stopped, and this one passed after two such refusals.

**Also.** A link named `.venv` had been committed, because `.gitignore` matched only a directory. `.ci/run` then skipped its Python steps, and this check with them.
