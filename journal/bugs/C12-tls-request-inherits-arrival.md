# C12: over TLS, a request inherited the previous one's arrival time

**Found.** By the clients tester: on a reused connection, a request was refused or failed for a deadline that had not passed.

**Cause.** The HTTP server's background read came before the state that selected a read for timing.

**Fix.** Every read is timed, and a request starts at the first read after the last write. [K5b](K5b-request-dated-by-last-segment.md) has the attempts and the cost.

**Test.** `TestRequestThatIsReadInTheBackgroundHasItsOwnArrival`.
