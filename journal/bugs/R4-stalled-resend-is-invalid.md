# R4: a stalled resend got `invalid_request`

**Found.** By the reports tester. Python raised an error for a request that had succeeded.

**Cause.** A timeout of the body counted as bad input, and Python took any 4xx as final.

**Fix.** The timeout is `unavailable`, so a resend gets 504. A Python call in doubt raises only errors that concern the request.

**Tests.** `TestStalledBodyOfAResendIsUnknown`, `test_invalid_resend_leaves_the_call_unknown`.
