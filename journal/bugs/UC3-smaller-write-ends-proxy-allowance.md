# UC3: F5 returned when write sizes were mixed

**Found by** the tester of the fix of WC5: behind a buffering proxy, an output of 8 MiB was never stored while others of 1.5 MiB were.

**Cause.** Any fast write above 1.25 MiB counted as proof that no proxy buffers.

**Fix.** Only one as large as the last slow write does.

**Test.** `TestSmallerUploadDoesNotEndTheAllowanceForABufferingProxy`.
