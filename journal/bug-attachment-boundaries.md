# The check of attachments missed four amounts, and refused honest text

**Found by** a model tester of [the fix for hidden amounts](bug-payload-hides-another-amount.md), which caused the last two rows.

| payload | what happened | cause | fix |
| --- | --- | --- | --- |
| a second XML declaration after `AppHdr` that contains a whole `Document`, or names UTF-7 | another amount was delivered | the parser dropped that declaration unread | it stays in the text, and gets the rules of the first |
| `</IntrBkSttlmAmt >` after other text | the same | the search had no white space in the tag | it has |
| a message under `Payload` in a JSON object | the same | Go's and .NET's decoders can ignore letter case | so does the check |
| JSON lines or `NaN`, with `\u00fc` | refused, and withheld | any `\u00` in malformed JSON counted as an amount | only escapes that spell the amount's name count |
| a right message after `Content-ID: <1@bank.example>` | the same | the address was taken for the first tag | it is skipped |

A second declaration is refused by the rules for ambiguous XML and not by the parser, so a message that 0.7.0 paid keeps its answer.

**Tests:** `payloads.rs` in `crates/payments/tests/payments`.
