# One operator could block every committee change

**Found by** an earlier model-made review, and reproduced by a model tester.

**Cause.** A validator keeps 512 pending shares of a plan, and may drop none. One operator could fill them after each new plan.

**Fix.** The limit applies to each coordinator's key. A new validator knows no operators and accepts any key, so the key is also part of the session's id:
the dealers, who do know them, sign for one coordinator only. That changes the resharing's signed messages, so commands and validators must be of the same release.

**Test.** `coordinator_that_reaches_its_limit_blocks_no_other_and_displaces_no_share`.
