# The documents disagreed on a return whose resolution gave CH21

**Found** by a model tester, with the script `corrected_return_is_stopped_after_ch21`. The corrected copy got AB03, although `docs/integration/cli.md` said that it can settle. No money moved.

**Cause.** [An earlier fix](resolved-return-without-registered-element.md) wrote closures after CH21, and updated only `docs/integration/exceptions.md`.

**Fix.** `docs/integration/cli.md` describes it too. The behavior stays, so the script, which expects ACSC, still fails: without the closures, the resolved bytes themselves could pay.

**Test.** `a_resolved_return_of_a_later_transfer_never_pays_although_it_lacks_the_registered_element` shows AB03 after CH21.
