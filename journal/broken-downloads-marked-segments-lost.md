# Downloads that all broke marked intact segments as lost

**Found by** a model tester (`interrupted_downloads_mark_segments_lost`), with a proxy that closes each download after about 8 KB. Validators reported lost segments, and were unready until that ended.

**Cause.** The scan compared downloads of a whole object with control reads of one byte. Any fault that depends on the length looked specific to the object.

**Fix.** After two failures the scan reads the object in ranges of 32 KiB, and bisects the first that fails. The object is lost only if that one byte fails ten times in a row while the control byte succeeds. Anything else is an outage.
A longer control read was rejected: the probe has 15 bytes, and is the only readable object once a lifecycle rule has moved the large ones offline.

**Tests.** `downloads_that_all_break_are_an_outage_and_no_loss` fails without the fix. `object_with_one_unreadable_byte_is_lost` covers the bisection.

**Cost.** Up to 273 small requests replace nine whole downloads. An object of which each single byte is readable counts as an outage, even if only its downloads break.
