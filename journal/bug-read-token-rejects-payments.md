# A `read` token rejected payments

**Found** in a review, and reproduced by a model tester. A poll with a `read` token made the connector sign the final rejection of a reservation that it could not decrypt. A reporting connector with an old key file thus rejected payments that the main one could read.

**Cause.** A scope was checked only for the route, but a stream also writes.

**Fix.** A stream rejects only for a token with `submit`, and polls with and without it share no reader.

**Test.** `a_read_token_rejects_no_payment`.
