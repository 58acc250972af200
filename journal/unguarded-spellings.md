# A CSV row paid again if its original had no spelling guard

**Found** during development, as the open part of [respelled ids](respelled-csv-ids.md): `transfer --id iNv-1`, then the row `INV-1`.

**Cause.** Only CSV rows wrote guards. Any other original was found by looking up a list of spellings, and no list is complete.

**Fix.** Each id is now either *listed* or guarded. It is listed if it is only digits, or the lower, upper or title case of its canonical form, and every row looks those up.
A command, JSON or a message with any other id sends the spelling guard in the same commit. If the guard's id is in use, the payment takes the next one of the chain and is sent again,
because programs may use `aB` and `Ab` as two ids. Before a member's first file, a [migration](missing-records-of-earlier-releases.md) reads the references of earlier releases and writes the same guards.

| option | verdict |
| --- | --- |
| a guard for every text id | twice the entries for all JSON with references |
| each file scans the history for its values | a file of three rows reads all of it, and stops in an archive outage |
| each file indexes the transfers since the last one | a daily file would wait for every payload of a busy day |
| a record sent beside the payment, not as a guard | no conflicts to handle, but a crash can lose the record and keep the payment |
| **a guard only where the look-ups would miss the id** | `INV-1` and `0042` cost nothing |

**Tests.** `an_unlisted_spelling_that_another_interface_paid_is_refused`, `an_unlisted_spelling_that_an_earlier_release_paid_is_refused` and `a_spelling_guard_stops_no_payment_of_another_interface`
failed with the fix disabled. A script also paid with the program of 0.3.0, upgraded, and had the copies refused.

**Cost.** One more entry for a payment whose id has mixed letter case, such as `INV-5f3a`, or is an unusual number or date. A message that would need more than three guards takes two commits.

## What remains

- Release 0.1.0 sent no reference, and a lost key hides one. The ledger then has only the SHA-1 hash of the id, and an id has unboundedly many spellings, so no search finds them all.
  Refusing each row with the values of such a payment would refuse every monthly rent. The listed spellings are still looked up.
- `Client::transfer` sends exactly the instruction that it is given, and writes no guard. `Submission::settle_transfers` does. `known_issue_an_unlisted_spelling_that_the_library_paid_pays_again` has the same result as the case above.
- A listed spelling whose outcome is still unknown does not stop a row. A guard would not help: the row may execute first, and the other interfaces pay after a row with another spelling.

## Second check

A model that did not write the fix paid `iNv-1` with the programs of each release, upgraded, and sent the row `INV-1`. It was refused after 0.2.0 and 0.3.0, and paid after 0.1.0.

- The argument for 0.1.0 and lost keys holds: the ledger has too little to tell a respelled row from a new payment with the same values.
- For the library the argument is one of cost, not of impossibility, because it does store the reference. Either it would send guards and retry their conflicts, so that one call is no longer one instruction,
  or each file would read the payloads since the last one, which the table rejects. Neither was attempted.
  Neither would close the case: a program can also pass the id's UUID without its text, which is the case of 0.1.0.

`known_issue_an_unlisted_spelling_that_0_1_paid_without_its_text_pays_again` and `known_issue_an_unlisted_spelling_under_a_lost_key_pays_again` show the other two cases.
