# An XML attachment with `<?xml` inside it can be refused

**Found by** a model tester of [the fix for a second declaration](bug-attachment-boundaries.md), which caused it. It is open.

**Steps.** Send EUR 1.00 to `/v1/transfers` with one of these in `payload_base64`:

    <?xml version="1.0"?><?xml-stylesheet href="encoding.xsl" type="text/xsl"?><Invoice/>
    <Envelope><![CDATA[{"invoice": "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Invoice><Id>7</Id></Invoice>"}]]></Envelope>
    <Envelope><![CDATA[<?xml version="1.0" encoding="IBM850"?><Invoice><Id>7</Id></Invoice>]]></Envelope>

Each gets 400, "the payload is a malformed payment message", in two of two runs. Each settles with 0.7.0 and before that fix. With a plain `UTF-8` in the CDATA section, the payment settles.
The creditor's stream uses the same check, so by the code it also withholds such a payload from before the upgrade.

**Cause.** `may_state_amount` reads an encoding after every `<?xml`. It takes `<?xml-stylesheet` for a declaration, finds `encoding` inside an attribute's value, and reads the escaped label as `UTF-8\`.

**Proposed fix.** Require white space after `<?xml`, and `=` after `encoding`. Ignore a label that is no XML `EncName`, because no parser would obey it. The third payload may stay refused, since a reader of the inner document would use that encoding.

**Test.** None yet.
