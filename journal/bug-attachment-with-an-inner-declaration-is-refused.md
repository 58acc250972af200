# An XML attachment with `<?xml` inside it can be refused

**Found by** a model tester of [the fix for a second declaration](bug-attachment-boundaries.md), which caused it.

**Steps.** Send EUR 1.00 to `/v1/transfers` with one of these in `payload_base64`:

    <?xml version="1.0"?><?xml-stylesheet href="encoding.xsl" type="text/xsl"?><Invoice/>
    <Envelope><![CDATA[{"invoice": "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Invoice><Id>7</Id></Invoice>"}]]></Envelope>
    <Envelope><![CDATA[<?xml version="1.0" encoding="IBM850"?><Invoice><Id>7</Id></Invoice>]]></Envelope>

Each gets 400, "the payload is a malformed payment message", in two of two runs. Each settles with 0.7.0 and before that fix. With a plain `UTF-8` in the CDATA section, the payment settles.
The creditor's stream uses the same check, so by the code it also withholds such a payload from before the upgrade.

**Cause.** `may_state_amount` reads an encoding after every `<?xml`. It takes `<?xml-stylesheet` for a declaration, finds `encoding` inside an attribute's value, and reads the escaped label as `UTF-8\`.

**Fix.** Only the leading declaration counts, and those after an `AppHdr`, at which some readers split a payload. A declaration needs white space after `<?xml`, and its label an `=` and a quote. The bytes are still read only as UTF-8.
All three payloads settle. A quoted document reaches its reader as decoded text, so its label has no effect. One with an unknown label stays refused only after an `AppHdr`.

**Test.** `a_payload_that_may_state_another_amount_is_withheld`.
