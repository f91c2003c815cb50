# WRK2: after a timeout, a service that is not reentrant got overlapping calls

**Found.** By the workers tester: 11 of 11 results held another request's payload.

**Cause.** `runCall` changed `Vireo-Worker-Id` after every lost call except one that had timed out.

**Fix.** Every call without a response changes it.

**Test.** `TestWorkerIDChangesAfterATimeout`.

**Cost.** Such a service is unready until the call ends, as documented.
