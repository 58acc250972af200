# Background tasks retried failed syncs

**Found by** a model tester, with the reproduction script `failed_sync_stalls_restoration`: after one failed `fdatasync`, the restoration logged a poisoned log each second, and never ended.
Reading the import showed the worse form: it retried a failed sync of `store.repair.locations`, and Linux lets the second one succeed without the data.

**Cause.** Both threads were written for archive outages, and retried every error.

**Fix.** A local I/O error ends the import, and in a restoration it stops the validator. A failed sync of the locations poisons the repair files, whoever called it, so the repair task's next save stops the validator.

**Test.** `failed_sync_of_the_repair_locations_is_never_retried`, which fails without the poisoning. The script, which injects the error into a process, and its control pass.

**Cost.** None.
