# One object whose download hung stopped the scan and the import

**Found by** model testers (`import_from_s3 stalled`). The scan missed a later deleted object. After a network restart, the payloads of all later segments counted as lost.

**Cause.** A timeout is an outage, and the scan, the import and the probe of `restart-network` each repeated or ended at their first outage.

**Fix.** A timeout still marks nothing as lost.

- The scan deferred that segment's check and went on. That was [reverted](deferred-checks-prolonged-an-outage.md).
- The probe goes on while the archive answers, and the history stays unconfirmed.
- The import retries each segment alone, because the read limiter refuses concurrent reads after a timeout. After three timeouts at the same block it treats that object like an absent one, for this pass.
  A skip after any timeout was rejected: on a slow link only the cache of earlier attempts lets a segment finish. A `generations/N` object that times out is left to the next pass too.
- A segment with a record that refers to a stalled or refused previous one now loses only such records.

**Tests.** `failed_downloads.rs`. Those of the probe and the import fail without the fix.

**Still open.** The scan stops at a stalled object. A restoring pass waits for it too, because it cannot tell it from an outage: `known_issue_stalled_object_blocks_the_restoration_of_another`. Removing the object ends that.
