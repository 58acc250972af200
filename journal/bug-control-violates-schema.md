# A control's item stopped generated clients

**Found by** a model tester, with the Python client of OpenAPI Generator.

**How it showed.** After `payment_limit`, `balance_floor` or `low_balance_alert`, an item's `control` was a string. The schema says object, so the client refused that page for ever.

**Cause.** Serde writes a variant without fields as a string.

**Fix.** `EntryDetails` writes `{"payment_limit": {}}`. Receipts keep the string, which is part of their stored format.

**Test.** `every_control_is_an_object_as_its_schema_states` in `crates/scheme/src/entry_details.rs`.
