# RG2: `--worker-version` selected the wrong failures

**Found by.** The independent check of retries.

**Symptom.** The failure of a worker without a version had `worker_version: v2` if its error ended with `(worker version "v2")`, as a relayed error of another cluster does.
A version of more than 64 characters, such as an image digest, matched nothing.

**Cause.** The ledger parses the version from the end of the message, where it is abbreviated and where an unversioned worker adds nothing.

**Fix.** An unversioned worker adds `(worker version "")` to such a message only. The filter is abbreviated in the same way, so versions that share their first 64 characters match each other.

**Tests.** `TestErrorTextCannotNameAWorkerVersion`, `TestFilterTakesAVersionThatMessagesAbbreviate`.
