# Commands on a copied cluster acted on the original

**Found by** a model tester, with `cp -a` of a running cluster.

**Symptom.** `cluster status` on the copy reported six ready validators, and `cluster stop` stopped the original's.

**Cause.** The copy had the original's pid files and ports, and nothing tied either to a directory. `stop` would also have removed the sequence mirrors of the running original.

**Fix.** A process whose `--config` is another existing file is foreign. `/status` now has `process_id`, so the same check covers the answer at a port, and the mirrors of foreign validators stay.

**Test.** `commands_on_a_copy_of_a_running_cluster_leave_the_original_alone`, which failed before. The tester's reproduction script, `cluster_commands_act_on_original`, passes.
