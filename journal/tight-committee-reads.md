# Replaced validators and a tight committee

It closes the two cases that [the earlier entry](replaced-validator-in-poll.md) left: q <= f + 2k, and a change that replaces more than the genesis's k.

**Problem.** With n = 3, a replaced validator that never learns of its replacement and one that is cut off are a quorum of the old committee. They could give an old balance, or deny a settled ID.

**The earlier wrong guess** was that no count can work. The count is right, and the claims were too weak. q validators signed the handover's header, so any q claims include an honest signer. It hid the handover in two ways:

- It had signed the header and lacked the certificate, so after 1 s it answered with an older one. It now refuses a strict poll until it has certified that height.
- It had the certificate, but the client reused a poll of up to 10 s ago, and a claim of an absence carries no committee. Under a tight committee each read now needs a new strict poll.

| option | verdict |
| --- | --- |
| refuse a change whose stale validators can end a poll | n = 3 could never replace a validator or rotate its keys |
| require n - q + f + 1 signed claims everywhere | at n = 120 that is all 77 validators that answer under attack |
| signed claims only where f + 2k + 1 exceeds q | chosen. Of the default bounds, only n = 3 pays a poll for each read and each bundle with a payload |

For the second case, rule version 4 refuses a plan, and its activation, that replaces more than the genesis's k. Such a change can be made in steps.

**Cost.** If the ledger halts between a handover's signatures and its certificate, commands get `unknown` instead of the state before it. The added latency at n = 3 was not measured.

**Not covered by a test:** real processes that are cut off between their signature and the certificate. The validator's and the client's halves are tested separately.
