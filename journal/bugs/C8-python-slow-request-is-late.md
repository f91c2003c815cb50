# C8: Python flagged every keyed request of over 5 s as late

**Found.** By the clients tester: 6 s of a deadline of 60 s.

**Cause.** The first attempt timed out, and its resend could not tell its own request from another client's.

**Fix.** `Vireo-Wait-Ms` makes the gateway answer 202, with `duplicate`, at half of the attempt's timeout.

**Cost.** A waiting call makes one read per 2.5 s.

**Also.** The wait of a read ended 30 s after the stream's deadline. It now uses the request's.

**Tests.** As for T12, and `TestWaitOfAReadUsesTheDeadlineOfItsRequest`.
