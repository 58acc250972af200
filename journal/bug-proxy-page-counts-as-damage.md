# A proxy's maintenance page counted as damage

**Found by** a model tester. A proxy before the bucket answered each request with status 200 and a page, or with a redirect to one. `pelham audit` reported an invalid ledger, and validators became unready, started new generations and marked intact segments as lost.

**Cause.** Any 200 counted as the bucket's answer. So `has_object` was true for every key, which passed the check that precedes each verdict of damage, and the page's length showed a truncated object.

**Fix.** `has_object` also asks for a key that no object has, and fails if that exists too. An object is truncated only if the bucket has refused the range with status 416.

**Cost.** One more concurrent HEAD request for each check.

**Test.** `proxys_maintenance_page_is_an_outage`.
