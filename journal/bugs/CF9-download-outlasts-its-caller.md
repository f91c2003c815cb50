# CF9: a Go download continued after its caller's context had ended

**Found.** By the tester of clients and connectors.

**Cause.** The SDK tested for an abandoned call only before the download.

**Fix.** It tests after each part too. A stalled download still ends by the transfer timeout.

**Test.** `TestDownloadEndsAfterItsCallerHasReturned`.
