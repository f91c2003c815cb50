# NVS2: each failing upload delayed the rest of an import by a second

**Found by.** The tester of NVT4's fix, which left it.

**Symptom.** Behind 100 files that the store refused, small ones took 100 s instead of 3.

**Cause.** Each kept its slots until it had repeated alone, after the shared backoff.

**Fix.** An upload that is refused as `unavailable` gives its slots up and backs off by itself. A gateway without a leader refuses before the transfer, so an outage leaves no copies.

**Tests.** `TestUploadsThatKeepFailingStopNoOthers`, now within three backoffs.
