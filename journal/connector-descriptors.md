# Callers could use up the connector's file descriptors

**Found by** a model tester, by reading. The test below reproduces it.

**Symptom and cause.** The connector accepted 20,000 connections whatever its descriptor limit. Below that, callers took every descriptor, and left none for connections to validators.

**Fix.** Callers get the limit less 1,024, or half of a smaller one. Further connections wait in the listen queue.

**Test.** `callers_leave_the_connector_descriptors_for_its_validators`, which failed before with "Too many open files".
