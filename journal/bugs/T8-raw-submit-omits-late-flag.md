# T8: `vireo submit --raw` never flagged a late result

**Found.** By the lateness tester (`lateness/command_raw_omits_late_flag`).

**Cause.** Only the JSON had the flag.

**Fix.** A line on standard error, judged after the result is written. Another exit status would have broken scripts.

**Test.** `TestRawSubmitFlagsOnlyALateResult`.
