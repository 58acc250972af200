# Generated clients threw after the money had moved

**Problem.** A model generated Java, Python and TypeScript clients from the OpenAPI document of 0.6.0. Java and Python paid a pacs.008 and then threw on its pacs.002,
because they parse every response that is declared as a string with their JSON parser. A payload had no schema, so they returned nothing. A statement had three media types
in one operation, so they parsed a camt.053 as the JSON page.

**Options.** Each was run against a cluster, except the last.

| form | OpenAPI Generator 7.29: Java, Python, TypeScript | `openapi-python-client` 0.29 | `@hey-api/openapi-ts` |
| --- | --- | --- | --- |
| XML request, response declared as binary | all three pay and read the pacs.002 | omits the route | sends the XML as a JSON string, and gets FF01; nothing is paid |
| the message inside JSON, statuses as fields | all three work | works | works |
| a statement or payload as `application/octet-stream` | all three work | works | works |
| JSON and XML on one route, chosen by `Accept` | not built: an operation has one return type, which is what broke statements | | |

**Decision.** The first three together. `/v1/iso20022` stays in the document with a binary response, so no generated call pays and then throws. `/v1/messages` serves the generators that cannot send XML.
It answers a whole-message rejection with 200, so that one type holds every pacs.002. `/v1/statement` still takes `format`, but the document lists that only for `/v1/statement/file`.

**Not fixed.** OpenAPI 3.1 cannot say that a response never ends. Of these generators only `@hey-api/openapi-ts` iterates over `/v1/stream`; OpenAPI Generator's Python does with `_without_preload_content`. The others poll `/v1/transfers`.

**Test.** `crates/cli/tests/connector/generated_clients.rs` pins the document's properties. The generators themselves do not run in CI.
