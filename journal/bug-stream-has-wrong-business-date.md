# A stream gave an entry another date than its statement

**Found by** model testers, on running clusters.

**How it showed.** The operators moved a cut-over while a long poll waited, or while a connector or `pelham watch` was paused. The next payment was streamed with the wrong `business_date`.

**Cause.** A stream refreshed the configuration in the background, and returned its page at once. The long poll also took the configuration before its wait.

**Fix.** A stream holds a page back until the configuration is proved for its last entry. A member's page proves an unchanged configuration itself, so only a stream of all members pays a round trip. Look-ups and blocks use `Client::prove_configuration`. A newer configuration is as good, because no change of a cut-over affects a past time.

A submission proves its result in the same way if that is late, or within 10 s after a cut-over. Otherwise it uses a configuration that is at most 10 s old, because a proof would add a round trip to every payment. So a result can still have the old date if the operators end the open day with less than 10 s of notice.

**Test.** `a_stream_returns_an_entry_only_with_the_configuration_of_its_height` in `crates/gateway/tests/service/configuration_parts.rs`.
