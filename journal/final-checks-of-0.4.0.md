# Checks of 0.4.0 outside CI

| check | commit | result |
| --- | --- | --- |
| 10,000 fresh simulator seeds, from 1799460000000 | 016dae5 | none failed |
| the leak test at n = 120: `--rate 2000 --duration 30 --byzantine 33 --strategy mixed --capture` | 05fd33d | 17% of 100 rounds against a chance of 11.4% (p = 0.06), and no detector beat chance |
| its controls `size-leak` and `timing-leak` | 05fd33d | both caught: 98% and 64% of 107 rounds |
