# CB1: Python took quadratic time to upload a member of an archive

**Found.** By a clients tester: 74 s for 64 MiB.

**Cause.** The fix of C3 restored the file's position after every part, and a compressed file seeks by reading from its start.

**Fix.** The position is restored once, when the call ends.

**Tests.** `test_upload_reads_its_file_forward_and_restores_the_position`.
