# Recognizing a repeated command

Supersedes the rule for `committee set-addresses` in `repeated-operator-commands.md`, and the plan id of `committee change`.

**Problem.** An entry has only its operation's digest, and three commands cannot rebuild their operations: an activation contains a resharing's result or the
validators' signatures, and a move names a key that a committee change replaces. Each had its own inference, and tests reproduced two wrong answers:

- `committee change` took an entry under a plan id, derived from its arguments, as proof that `--id` had activated that plan, and compared the committee only
  while that epoch lasted. After a failed change, another plan activated under the same `--id`, and one more epoch, its repeat reported `applied`.
- A repeat of an applied `rules activate` exited with 1, as if nothing had been applied.

| option | result |
| --- | --- |
| compare the committee of the activation's epoch | the state keeps no earlier committees |
| search for the last plan before the activation | reads history, which may be unavailable, and helps only one command |
| **a hash of the arguments as the entry's nonce** | chosen: one look-up, no new format, and the same rule for all three commands |

`time reset` has no arguments, so its digest already identifies it.

**Cost.** Another command's use of the id is a `conflict`, even with the same effect: `committee activate` after a failed `change`, an approved proposal, or an
earlier release. A move is still recognized by its digest while its validator keeps its key. A conflict changes nothing.
