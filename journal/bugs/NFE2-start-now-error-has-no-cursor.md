# NFE2: an early `FeedError` after `start="now"` had no cursor

**Found by.** The tester of the fixes of the feeds.

**Symptom.** A reader that continued from that error got none of ten outcomes. The fix of SDK3 caused it.

**Cause.** The rewind was a parameter beside the cursor, and the iterators kept both aside until their next page.

**Fix.** The rewind is a suffix of the cursor, and the parameter is gone.

**Tests.** `test_first_error_after_start_now_has_the_rewound_cursor`, and its twin in TypeScript.
