# A retried control applied again, after a later one

**Found** by a model tester. One connector was cut off with `acceptance` off. The bank retried through another, and then turned it on. The first copy applied after the reconnection.

**Cause.** Each request drew a new id.

**Fix.** The changes of `acceptance`, `sign_off` and each alert take consecutive ids within each 10 minutes of ledger time, and expire with that period. A copy in flight then finds its id in use. A request that is over a second old when it learns of a later change gets 409. This costs two or three reads. The other controls only get stricter without the administrators, and a freeze must not wait for a read.

| rejected option | why |
| --- | --- |
| an `id` in the request | optional, it protects no existing program; required, it breaks all |
| a lifetime of 5 s, and a response after it | each control takes 5 s, and none applies on a slow network |
| one sequence for all time | its old entries are in the archive, and the search grows |

**Tests.** `controls.rs` of the payments crate.

**What stays open.** A delayed stricter limit can still follow a loosening by the administrators within its 10 minutes, and a delayed request can follow a command that has its own `--id`.
