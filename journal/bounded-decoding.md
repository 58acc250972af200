# Bounded decoding

Borsh encodes `None` in one byte, and a vacant seat takes 250 bytes in memory. In 0.2.0, 10 MB from any bank therefore took 3 GB in a validator.
These are the peaks that `pelham-decoding` measured before the fix, with both buffers of a doubling `Vec`, for inputs of 98 to 131 KB:

| list | peak memory for each input byte |
| --- | --- |
| a dealing's subshares | 379 |
| a roster's seats, in committee proofs, configurations and snapshot heads | 373 |
| key offers | 191 |
| the seats of a planned committee, inside any bundle of a batch | 123 |
| `Replies`, `Chunks`, `Payloads` | 96 |
| `Slices` | 48 |

| option | verdict |
| --- | --- |
| a memory budget for each message | validity would depend on the surrounding bytes. A batch that decodes with its chunks could fail when an honest peer serves it without them |
| a counting allocator in the decoder | the client library cannot choose its program's allocator |
| **a limit on each such list** | validity is a property of the value. It fails for nested lists: 256 vacancies in each bundle still amplify, so those seats are boxed instead |

A hand-written list of cases would miss the next new field, and a model-made review had missed the nested one. `BorshSchema` needs a derive on every type, and
cannot describe the bundle's hand-written encoding. The checker instead identifies each field by the call stack of its read, and tries every tag at each.

Two costs remain outside the lists. Borsh clears up to 1 MiB for a byte string before it finds that the input is shorter. A stream closes after one such
message, and the mesh drops its sender's messages for a second. And 64 connections of one key could each hold a whole request, so the listener now has a budget for each key.
