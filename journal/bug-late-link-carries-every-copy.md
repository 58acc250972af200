# A link that started late carried a copy of a page from every validator

**Found by** the design review, by reading.

**How it showed.** On a link that carried nothing for its first 6 s, a stream and a block read each downloaded their page 5.9 times from six validators.

**Cause.** A hedge waited for a probe of the link only while a page was *arriving*. Requests that had no byte yet did not count, so the hedges reached every validator, and then all answered.

**Fix.** One of any f + k + 1 validators is honest and timely. So once that many requests for a page are in flight, the hedges pause for half of the read timeout. They then resume, so that a read still finds a single validator that answers.

The pause does not apply to a stream that has caught up. Its requests wait for the next block, its pages are small, and a further source is how it escapes validators that lag.

**Cost.** While more than f + k of the validators that a read asks first are silent, a page takes up to half of the read timeout longer.

**Tests.** `a_link_that_starts_late_carries_at_most_f_plus_k_plus_one_copies_of_a_page`, and `a_page_arrives_from_the_only_validator_that_is_not_silent` for the resumption.
My first version delayed each connection from its own start. The stream then had 3.3 copies without the fix, because its first copy ended before the last began.
