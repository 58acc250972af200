# A registration changed the final status of a pacs.028

**Found** by the payment model, in 3 of 60,000 seeds, and reproduced by a model tester. The checker then exempted it.

**Cause.** Without a registration, a closed `UETR` gave AB03. The debtor could then register another element, which selects another entry.

**Fix.** For such a debtor a close counts only if every stated reference has its id. Otherwise the status is PDNG. The exemption is removed.

**Tests.** `a_status_request_gets_no_final_status_that_a_later_registration_changes`, and the payment model.
