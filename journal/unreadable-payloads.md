# A dishonest debtor can settle a transfer whose payload is unreadable

**Found** by reading. Validators cannot decrypt, so they check an envelope only against its hash.

**No fix exists** without showing validators the plaintext, or a proof of correct encryption for 64 KiB in every transfer. Nor would one help: a debtor can encrypt any bytes correctly, so a creditor must handle a useless payload anyway.
It gets the money, and can return it.

**What was checked.** `a_stream_reports_each_envelope_of_a_dishonest_debtor_and_continues` certifies envelopes with a wrong commitment, unknown key indexes of either party, the debtor's own key as the creditor's,
a truncated supervisor, an unknown version and no header. The creditor's stream reports `bad_encoding` for six and `missing_key` for the fourth, and then delivers an honest payload. An older test covers wrong chunks.
It passed without any change to the client.
