# Checks of 0.4.0 outside CI

| check | commit | result |
| --- | --- | --- |
| 10,000 fresh simulator seeds, from 1799460000000 | 016dae5 | none failed |
| the leak test at n = 120: `--rate 2000 --duration 30 --byzantine 33 --strategy mixed --capture` | 05fd33d | 17% of 100 rounds against a chance of 11.4% (p = 0.06), and no detector beat chance |
| its controls `size-leak` and `timing-leak` | 05fd33d | both caught: 98% and 64% of 107 rounds |
| `tests/promises/run --seed 724835` | 263adf5, with the check of 16a8df5 | 34 of 34 runs passed |
| the 109 test programs on 2 cores without root, without doctests | 016dae5 | one test failed, because its socket filter needs root. It now runs from `.ci/run` |
| the 128 scripts with which model testers showed the bugs of 0.3.0 | 05fd33d | 122 pass, see below |

The other six scripts:

- Three fail in their set-up, which a fix changed. Adapted copies passed on 514004f: `receipt_route_needs_payload`, `rejected_transaction_pays_on_resend` and `network_restart_during_handover`.
- `backups_before_committee_change` fails by design, see `committee-proof-in-key-file.md`.
- `catch_up_fills_disk` fails, and so does its control, because the CSV guards double its IDs to 54 MiB on a disk of 48 MiB. It passes with half of the rows.
- `rotation_streams_missing_key` pays before its `watch` has started, see `watch-start-height.md`. A second model tester confirmed that, and that the replacement still fails on 0.3.0.

On 37eac9f, 122 passed again. `rotation_streams_missing_key` was among them, and `archive_added_to_full_disk` was not, because its set-up failed to fill the disk.
