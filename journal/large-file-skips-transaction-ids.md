# A large CSV file skipped the spellings of a `TxId`

**Found** by a model tester, with the reproduction script `large_file_skips_txid_spellings`. The last of 6,000 rows paid `731942` after a pacs.008 with the `TxId` `000731942`.

**Cause.** For a file of over 2,048 rows, a scan of the member's entries rules out look-ups. It expected records in the stream, which omits them, so it ruled out every `TxId`.

**Fix.** The scan asks for the records, with `TransferStream::with_records`. Only the aliases of 0.2.0, whose ids it cannot match, keep all look-ups.

**Test.** `a_large_file_is_checked_for_the_spellings_of_a_transaction_id` failed without the fix.
