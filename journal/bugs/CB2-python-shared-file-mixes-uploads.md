# CB2: two Python calls with one file uploaded mixed content

**Found.** By a clients tester. 11 of 20 requests succeeded with another document.

**Cause.** Each call moved the file's position under a lock of its own.

**Fix.** The second call raises `ValueError`. A shared lock would not do: the position at which that call starts would be the first call's.

**Tests.** `test_file_serves_one_call_at_a_time`.
