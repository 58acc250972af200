# A CSV file that ends at the comma of an unquoted amount pays a part of it

**Found by** a model tester, in 1 of 4,000 random notations and truncations. No recent change caused it. It is open.

**Steps.** A comma-separated file has `amount` as its last standard column, and the unquoted amount `1,250.50`. The whole file is refused. Cut exactly after that comma, it pays 1.00.

**Cause.** A column counts as complete if a delimiter follows it.

**Why it stays.** The same bytes are a valid last row with a trailing delimiter, which the released manual accepts. A refusal would stop such files too.

**Test.** `known_issue_a_file_that_ends_at_the_comma_of_an_unquoted_amount_pays_a_part`.
