# NPB6: the kept list of an expired retry can take the last free megabytes (open)

**Found by.** The developer who fixed [NPB4](NPB4-kept-list-fills-the-disk.md), by reading the code.

**Symptom.** In a unit test, a split retry that expires logs a list that exceeds the free disk space. Members should then exit as in NPB4; that was not tried with real processes.

**Cause.** `buildFailureRetention` always keeps the failure of a retry, which starts only while the disk has room. Other files can take that room afterwards.

**Proposed fix.** If `ListExceedsDiskSpace`, keep the payload with a resume point that logs no inputs of parts. NPB4's fix does not apply: `not_kept` would lose a payload that was already kept.

**Test.** The expected failure `TestExpiredRetryLogsNoListThatExceedsTheFreeDiskSpace`.
