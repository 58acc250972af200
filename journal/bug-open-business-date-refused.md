# The open business date was refused

**Found by** model testers, on running clusters.

**How it showed.** From a cut-over until midnight, a pacs.008 or camt.050 with the open business date got DT01. A pacs.004, camt.056 or pacs.028 that quoted the date in its payment's pacs.002 named no payment.

**Cause.** `Schedule` started each date at midnight, and `OriginalPayment::check_values` knew only the message's date and the block's UTC date.

**Fix.** `Period::apply_cutovers` starts a date with its business day. It keeps midnight if the cut-over is later, because banks that state the calendar date would otherwise lose those hours. `check_values` also accepts the business date.

**Tests.** `a_stated_date_starts_with_its_business_day` in `crates/iso20022/tests/iso20022/routing.rs`, and `the_reported_business_date_names_its_payment` in `crates/payments/tests/payments/business_dates.rs`.
