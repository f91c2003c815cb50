# STR5: a backfill that waited for its outcomes closed a gateway to every stream

**Found by** the stress tester. Beside a million waiting background calls, a reserved stream was refused entirely.

**Cause.** The limit of open calls had no share per stream. Nor had the connections of waiting HTTP calls.

**Fix.** Both have [shares](../gateway-shares.md), and the refusal names the stream.

**Cost.** A cell's open calls can reach 1.5 times the former limit. One stream can have 20,480 waiting HTTP calls at a gateway instead of 32,768.

**Test.** `TestWaitingCallsOfOneStreamLeaveOpenCallsToOthers`, `TestHTTPWaitsOfOneStreamLeaveConnectionsToOthers`, `TestStreamsWithoutAReservationCannotExcludeAReservedOne`.
