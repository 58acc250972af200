# `INV-5F3A` paid again after the library, 0.1.0 or a lost key had paid `INV-5f3a`

**Found** during development, as the rest of [unguarded spellings](unguarded-spellings.md). This fix is partial.

**Cause.** Such an original has no guard, so only a look-up of its exact spelling finds it. The list had three letter cases, and one notation of a date.

**Fix.** A row also looks up every letter case of an id with up to 6 letters, every combination of upper, lower and title case for up to 4 words, and every notation of a date that starts with its year and has no time.
`is_listed_spelling` is unchanged, so the other interfaces still send the guards on which 0.4.0 relies.

**Test.** `a_mixed_letter_case_or_a_date_that_was_paid_without_its_text_is_refused`. Its first case is the one that the known-issue tests showed to pay twice.
Those tests, and the tests of the guards, now use ids that no look-up finds, such as `iNvoice-1`. Otherwise they would pass without a guard.

**Cost.** Up to 85 look-ups for a text instead of 7. `INV-1` has 11.

## Why no complete fix exists without the text

Release 0.1.0, a lost key and a library call with only a UUID leave the values and the 122-bit hash `h` of the id. A correct check must refuse the row `r` if `h` is the hash of a spelling of `r`, and otherwise pay it, as next month's rent.

1. That asks whether `h` has a preimage among the spellings of `r`. SHA-1 keeps no relation between them, so the only known method is to try each. An id with L letters has at least 2^L, and repeated spaces and dashes multiply that.
2. For the longest ids, unlimited time would not help. 140 letters have 2^140 spellings, so nearly every `h` has a preimage among them. The two histories, which need opposite answers, then have the same ledger.

So a check either has a bound, or refuses every new row with the values of such a payment. The latter would make each recurring file need `--intact-ids` for ever, which turns off every spelling check.

This does not cover a library call with `with_reference`, whose text is stored. A guard in the client, or a scan of the payloads before each file, would find it. Neither was built: the first changes what one call sends,
and the second stops new rows during an archive outage.

**Undone.** The additional look-ups [made ordinary files time out](spelling-check-on-a-slow-link.md), and only narrowed the issue.
