# A CSV row paid again as a date serial, beside another id of five digits

**Found** during development, as a limit of [respelled ids](respelled-csv-ids.md): `2027-01-02`, then a file with `12345` and `46389`.

**Cause.** Only the file's other ids decided whether a number is a serial. Nothing related the serial to its date.

**Fix.** A row whose id has five integer digits also has the guard of that date, or of that time if it has a fraction. So the ledger refuses the second of the two, in either order and among concurrent commands.
Notations that do not start with the year have no canonical form, and are looked up. A date looks up its serial, which 0.4.0 and the other interfaces paid without that guard.

No stored format changes: the additional guard is the one that a date already has. `list_canonical_forms` is unchanged, because it also decides which ids of other interfaces need a guard, and digits must need none.
The check of a file with only recent serials stays. It needs no ledger, and also covers notations that are not listed.

**Tests.** The three `a_date_serial_*` tests in `crates/cli/tests/connector/respelling.rs` failed before the fix.

**Cost.** Such a row has one more entry, and about 200 look-ups instead of 90. An invoice number that equals the serial of a date with the same creditor and amount needs `--intact-ids`.

**Limits.** An original such as `3. Mrz`, which only another interface or `--intact-ids` can pay, is not listed. Serials of the 1904 date system, and those of a time without a date, are not converted.

**Later.** A review found [three bugs](date-serial-regressions.md) in this fix.
