# SDK17: Go's `SubmitMany` multiplied `ResendTimeout`

**Found by** the tester of the SDKs. 40 resends of 250 kB to a cell without a majority took 61 s with a timeout of 3 s. They now take 8 s.

**Cause.** A request held the window of 1 MiB until its own timeout, which began at its own first failure.

**Fix.** A request leaves the window after its first attempt. Once one has timed out and none has had an answer for that long, all others in the window's queue or in doubt end too. Marked resends have a window of their own, which fixes [SDK11](SDK11-resend-blocks-bulk-call.md) in Go.

**Tests.** `TestBulkRequestsShareOneResendTimeout` and `TestBulkRequestsInDoubtDoNotDelayNewOnes`.

**Cost.** Each payload is copied once, also without a cancellable context. A full send queue no longer refuses a bulk request, since its window limits it.

**Failed attempt.** Ending the calls in doubt by `isAbandoned` hung: an exchange drops such a call without an answer.
