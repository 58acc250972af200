# The black-box check accepted any refusal of a resolution

**Found by** a model tester, with synthetic records.

**How it showed.** `check_uetr_refusals` accepted a refusal although the member had no incoming transfer with that id.

**Cause.** The retry after a refusal writes a placeholder whose creditor is its debtor, and the check counted that as the incoming transfer. The mutation had no placeholder.

**Fix.** The check counts only transfers of other members. **Test.** The mutation "only the retry's placeholder".
