# A read was `unknown` during a planned leader change

**Found.** By the tester of the request fixes.

**Cause.** A read's barrier fails when the term ends. If the event loop still ran, it answered that no quorum was reached.

**Fix.** It sends no reply, so the gateway resends the read to the next leader, or answers `unknown` after its own timeout.

**Cost.** Without a next leader, that answer takes the gateway's commit timeout.

**Test.** `TestReadIsLeftToTheNextLeaderOnceTheTermHasEnded`.
