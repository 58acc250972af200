# A CSV id that a spreadsheet rewrote paid again

**Found by** model testers, with five reproduction scripts: `respelled_transaction_id_pays_again`, `respelled_copy_in_one_command`,
`respelled_copy_during_outage`, `listed_id_spellings_pay_again` and `k2_unlisted_id_spellings`.

**How it showed.** `42` paid after `0042` if the original was a `TxId` beside a `UETR`, was in the same command, or was still held by a gateway
during an outage. `4711` paid after `4711.00`, `INV-1` after `iNv-1`, and `46389` after `1-2`.

**Cause.** The check listed spellings and looked each up before sending. A list is never complete, and an absence is not final: a halted
ledger confirms it while the original waits at a gateway.

## Fix

1. Each row has a guard, whose id is the hash of (canonical id, creditor, currency, amount) and whose payload is the exact transfer id. The ledger
   skips the payment if that id is in use, so no look-up decides any more. The inputs of one command are compared by the same ids.
2. A guard outlives a rejected payment. So guards form a chain: a spelling moves to the next id only if the holder's transfer has a final
   outcome that is not this payment's settlement. All spellings walk the same chain. A guard whose transfer has no entry blocks, because that may still pay.
3. After a key rotation a row's own guard has other ciphertext, and conflicts with itself. An id that has an entry is therefore sent again without
   guards, and so is one that the guard names. The blocked rows of a chunk are handled concurrently; one commit for each would take hours.
4. The look-up stays for originals without a guard. It starts from the canonical number, combines changes, and follows `TxId` records and aliases.
5. Dates have no canonical form, except those that start with the year. `01/05/27` has two readings and `1-2` no year. They are refused in the form in which a
   spreadsheet writes them.

## Rejected

- *One canonical form for all dates*, the unordered pair of day and month. It makes `2027-01-05` and `2027-05-01` one payment, which refuses a monthly rent.
- *Refusing every number that is a recent date serial.* Three years are 1.2% of the five-digit numbers, so 70% of files with 100 random invoice numbers would
  stop. Exempting consecutive ids is unsafe, because `1-2` and `1-3` become consecutive. A serial is now accepted if another id of the file has five digits and is
  no recent serial. A file that mixes such ids with `1-2` can still pay twice: see `known_issue_a_date_serial_pays_again_beside_another_id_of_five_digits`.
- *Guards in the command line and JSON.* Programs use `42` and `0042` as different ids, and it would double the entries of the main path.
- *The full product of signs and zeros in the look-up*: about 1,000 look-ups a row.

## What the first version missed

A model tester paid `2027-01-05 10:30` and then `2027-01-05 10:30:00` (`timestamp_id_spellings_pay_again`): I had given a date and a time a canonical form, but not both together.
The form now covers that, months and `AM`. `1-2` before `2027-01-02` is found by a look-up only, because a guard must not depend on the current year.

The first version also read each row's own receipt before sending, so one row in an unavailable archive stopped all new ones. An existing test caught that. Only the id's presence is read now.

An original without a guard is [a bug of its own](unguarded-spellings.md).

## Tests and cost

`crates/cli/tests/connector/respelling.rs`, and the tests of `payment_file`. A file has twice the entries, unless its ids are UUIDs. A number needs about 90
look-ups, not 32, until the scan of the member's history ends.

| 300,000 rows, 6 validators on 32 cores, three alternating runs | 99a9f91 | f6ede7a |
| --- | --- | --- |
| ids `R-1`, ... on a new ledger | 2.2, 2.4, 2.3 s | 3.2, 3.5, 3.3 s |
| then ids `71`, ... with the same values | 3.0, 3.8, 4.3 s | 12.6, 14.7, 13.0 s |
