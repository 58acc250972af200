# A restored file hid its later damage

**Found by** a model tester, with the reproduction script `restored_segment_goes_missing`. A log segment had one bad record, which a pass restored. It then disappeared, and the start reported nothing. Two replaced disks lost a payload.

**Cause.** The checks of a start and of an upload skipped every file that had ever been reported, so as not to repeat a pass. But a pass replaces only the heights that were unreadable then.

**Fix.** The report remembers each finding of a start, and skips only an equal one. An upload always reports damage. A truncated certificate is skipped only if its height has a copy.

**Test.** `segment_whose_first_damage_is_restored_is_reported_again_for_further_damage`. Only the script was run without the fix.

**Cost.** A damaged segment causes a second pass when it moves. The report has version 2.
