# Several searches for the current key disagreed, came late or took too long

**Found by** three model testers.

| reproduction script | how it showed | cause |
| --- | --- | --- |
| `revoked_connector_never_pays_again` | after `revoke-key` and `replace-key`, a connector answered 504 for ever | each waiter searched by itself: one ended the submissions, and the next found the new key |
| `starting_command_misses_rotation` | a command that started during a rotation exited with 2 | `connect` had a search of its own, without the key file's loader |
| `refused_keys_exceed_timeout` | 40 retired keys made a refusal take 29 s | that search gave each key 700 ms, without a deadline |
| `watch_ignores_revocation` | `watch` retried for ever | it awaited no search |

**Fix.** One task for each client replaces all of them, and publishes one status, for which submissions, connectors and `watch` wait. It loads the file, probes eight keys at a time, and concludes only from a certified
revocation or f + k + 1 refusals of every key. The old search also took a timeout for "no successor". `connect` runs the same task under its read timeout.

**Tests.** `governance/key_changes.rs`.

**Cost.** A refusal takes two probes of each key that is not known to be revoked.
