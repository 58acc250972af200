# A PIN change locked the token, or stopped the connector

**Found by** a model tester, with a proxy library in front of SoftHSM.

| how it showed | cause | fix | now |
| --- | --- | --- | --- |
| the token's PIN changed before the file, and the token refused the old one with `CKR_GENERAL_ERROR`. The connector tried it 9 times in 10 s | a PIN that had worked was retried after every code but `CKR_PIN_INCORRECT` | a failure also counts as a wrong PIN if the token then has `CKF_USER_PIN_COUNT_LOW`, or the code is `CKR_PIN_INVALID` or `CKR_PIN_LEN_RANGE` | 1 attempt |
| the file changed first, as documented, and the sessions were lost before the token's change. Payments got 504 until a restart | the new PIN was refused once, and never tried again | the PIN that last worked replaces a refused one. Once it fails too, it is dropped, and the file's PIN gets one more attempt | 200 |

Trying the old PIN first was rejected: each process would use up an attempt in every change, so three connectors could lock a token.

**Cost.** A process keeps its last PIN in memory, and keeps signing while its PIN file is wrong, with a warning. If the file and the token change to different PINs, it uses two attempts in a row.
A fault during a login counts as a wrong PIN if another process has just used a wrong one, and then needs a restart.

**Test.** `pin_change_needs_no_restart_and_uses_few_attempts`.

**What stays open.** A token may hide both the code and its counter. If its PIN is changed before the file, against the documented order, each refusal then looks like a fault of the device.
A process that stops after a few attempts stops all payments after a fault of a few seconds, and one that continues locks the token. A backoff only delays that. No rule avoids both, so it continues.
`known_issue_changed_pin_is_retried_if_the_token_returns_a_general_error` shows it.
