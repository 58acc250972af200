# Restarting without a spare validator

## Problem

A restarted validator needed q answers from *other* validators that were not recovering. At n = 6, three ordinary
sequences therefore halted the network for good: two wiped disks and a restart of a third; `--recover` on three intact
disks; and `kill -9` of exactly q. `restart-stalemate.md` had met the first in a third of the simulator's chaos seeds,
concluded that the expectation was wrong, and let the Byzantine validators answer. That hid a permanent halt.

## What each change gains by itself

| change | ends the halt after |
| --- | --- |
| the sequence mirror | any process restart, while q validators are not recovering |
| `--attest-current` | a reboot in that state, and a mistaken `--recover` |
| the network restart | fewer than q intact disks. It has its own entry |
| only confirmed answers count toward a bound | none. It closes a fork: a restored disk answered with an old R until it was detected |

## The mirror

| question | choice | rejected |
| --- | --- | --- |
| where | a file on the tmpfs at `/dev/shm`, checked with `statfs`, in a directory private to the user | `RuntimeDirectory`: systemd removes it when the unit stops, and the operator's `sudo -u` run would not share it. A configurable path: one on a disk would be backed up |
| when | inside the log's `sync`, which makes the token that releases frames | a call in the send path, which a later rewrite could drop |
| its name | network id and validator index, with the data directory's path in the checksum | one file for each path: after moving a directory from A to B and back, A's old mirror would confirm A's old log. No path at all: two copies of one test network would expose each other |
| its log | a hash of the log's salt; another log gets no evidence either way | comparing sequence numbers across logs, which exposes more restores, but sends every validator into recovery when the benchmark creates first logs again for the same keys |
| a failed write | fatal. The page is allocated at start-up, and a mirror that cannot be opened is only a warning | ignoring it: a mirror that lags confirms a restored log, and the model finds that fork |

## The attestation

The log recorded only *that* it was recovering. It now records why, because only a recovery that `--recover` alone caused
may be withdrawn. For a log of 0.1.0 the cause is inferred: a replacement log has sequence number 0.

The flag must also withdraw a bound that the recovery has already saved, or two validators can wait for a round that needs
their votes. The earlier bound is not stored. The log has passed it, so the current round is a safe substitute.

On a log that is known to be incomplete the flag is ignored with a warning. Refusing to start was the alternative, but an
operator who passes it to every validator should still get a recovery.

## Unconfirmed answers

The first idea was that a validator answers only once its own check has passed. Then nobody answers after all have lost
power. But only a *recovering* validator derives a bound from the answers, and it needs q signers anyway. So every answer
says whether its log is confirmed, and only a recovering asker insists on that. No schedule lost liveness.

Not closed: a restore without `--recover`, after a reboot, whose statements no answering peer holds. Taking the bound
R + 2 after every reboot would close it, and would halt the network after a power loss on all machines.

## Foreign files and directories

Recovery renamed every file that started with `log`. The same search found three more: it deleted every file that started
with `store.`, it took `log.1.segment` and `store.ids.7.run` for its own, and a second recovery overwrote the first one's
`damaged-*` files, which hold chunks. All names are now matched exactly.

Only a checkpoint named the network, so a directory now has an `owner` file from its first log on. A directory of 0.1.0 is
checked by its content once: its last notarization must verify, and it must hold no statement of the validator itself.

## Checks

The simulator's operator acts only in the states that the runbook lists, judged by the simulator's own record of reboots
and lost disks. A timeout alone would have hidden the planted bug `ignored-restart-answers`.

The first `restarts` family needed a network restart in 218 of 300 seeds, so few recoveries ever completed. Half of its
runs now hit at most k + 1 validators at a time. Of 3,000 seeds at n = 4 to 13, 1,054 needed an attestation and 1,662 a
network restart. One seed had failed before that: it restored a directory without `--recover`, relying on the mirror, and
rebooted before the start, while the peers lost their statements. That is the case above that is not closed, so the fault
now starts the validator at once.

In the model, the mirror and the flags cost a factor of 11 in states at two rounds, so each kind of fault has its own
search. Visiting the validator with the lowest round first cut the slowest search for a known fork from 35 s to 8 s.
The same order took a network restart's search from 0.1 s to over 7 minutes, so those keep the other order.

## A false alarm of the checker

Three of 78,000 seeds (1799411002071, 1799411406009, 1799410422052) reported that a validator had resumed without
recovering. In each, a wiped validator had only downloaded a snapshot, and so had no process, until a network restart
recovered it offline. The checker accepted only a *process* in the recovering phase as a recovery. It now also accepts an
applied plan, if the plan's count of intact logs leaves out such logs, and its tip is at or above every vote of that validator.
