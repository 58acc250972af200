# A passed deadline reopened at midnight

**Found** by a model tester, with the reproduction script `passed_deadline_reopens_at_midnight`. The same bytes got TM01 in the evening, and paid after midnight.

**Cause.** Without `IntrBkSttlmDt`, a time of day referred to the clock's date.

**Fix.** It refers to the date of `BizPrcgDt`, or else of `CreDtTm` in the time's own offset. With neither, the transaction gets FF01. A transaction's period is now computed once, without a clock.

**Test.** `a_time_of_day_refers_to_a_date_in_the_message_and_never_to_the_clock` failed before the fix.

**Cost.** A message that is created the day before it is sent must state its date.
