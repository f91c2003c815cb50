# CD7: a Go `Cancel` that had returned cancelled a later request with its key

**Found by** the clients tester, with a gateway that was paused for 1 s.

**Cause.** A cancel first reads the request's ID (H8). The delayed read returned the ID of the later request, and the SDK sent the second step although the caller had returned.

**Fix.** That of [CD5](CD5-abandoned-go-call-runs-twice.md): no step of an abandoned call is sent.

**Cost.** None.

**Test.** `TestCallIsNotSentAfterItsCallerHasReturned`.
