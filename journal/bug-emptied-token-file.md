# An emptied token file revoked nothing

**Found** in a review, and listed as a known limit. The token went on paying after its file was emptied. It also did if its line was commented out or replaced by a short one, or if an editor saved the new token with another mode.

**Cause.** An invalid file kept its whole previous content, so that a mistake would interrupt no caller.

**Fix.** An invalid file adds no token, and keeps only those that it still lists. A mistake in an added line thus still interrupts nobody. An empty file is valid, so that the next start succeeds.

**Tests.** `a_token_is_revoked_once_its_file_no_longer_lists_it`, `a_replaced_or_deleted_token_loses_its_streams`. Two existing tests expected a replaced token to stay valid, and now expect its revocation.
