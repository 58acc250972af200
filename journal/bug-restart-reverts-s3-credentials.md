# A self-restart reverted to revoked S3 credentials

**Found by** two model testers. Under the packaged unit, a validator whose S3 key had been rotated in `archive.env` sent its first key again after `validator rotate-keys`. The archive answered 403 until a manual restart.

**Cause.** systemd copies the file into the environment, and `exec` keeps that. The new run found that the file differed from the environment, and took the environment for a deliberate override.

**Fix.** A run that follows the file says so to its successor, in one variable. Always preferring the file would have been simpler, but ends the override that an audit with other credentials uses.
Removing the credentials from the environment would have stopped a restart while the file is invalid.

**Test.** `credentials_follow_their_file_and_survive_an_invalid_one`.
