# Steps of the manual that failed

**Found by** a model tester, who followed the manual on a network from a ceremony, and upgraded it from 0.7.0.

| step | symptom | cause | the page now |
| --- | --- | --- | --- |
| `submit --check` before the upgrade | exit code 3 | it reads the configuration, and 0.8.0 cannot talk to 0.7.0 | has it after the restart |
| `rules activate` | exit code 2 | a ceremony's network needs two approvals | has the proposal |
| a statement of old heights | the same content under another `MsgId` | 0.8.0 hashes the entries' inputs in place of their XML | says so |
| `cargo install --git` | a build without the AVX-512 backend and the allocator's setting | Cargo reads `.cargo/config.toml` only for `--path` | builds the release archive |
| defunding a failed bank | `insufficient_funds`, which uses up the id | a suspension ends no reservation | waits for the open payments |
| moving three of six validators to addresses that do not work yet | a halt until those addresses work | only the ledger changes an address | moves one at a time |

No program has changed, so no test is new.
