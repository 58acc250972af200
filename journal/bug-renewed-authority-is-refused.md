# The callers of an authority's new key were refused

**Found by** a model tester, on a running connector.

**How it showed.** An authority renewed its key under the same name. With both certificates and both revocation lists in their files, only the callers of the key with the first list passed the handshake.

**Cause.** `webpki` takes the first list with the issuer's name, and fails if its signature is another key's.

**Fix.** For each chain, the lists of another key come last. They are not omitted, because `webpki` checks no revocation if it gets no list. A list without an authority key identifier, which RFC 5280 requires, still counts for both keys.

**Test.** `each_key_of_a_renewed_authority_has_its_own_list` in `crates/connector/src/http/tls/tests.rs`.
