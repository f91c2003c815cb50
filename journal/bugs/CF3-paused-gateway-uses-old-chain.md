# CF3: after a pause, a gateway denied new streams and tokens, and served revoked ones

**Found.** By the tester of clients and connectors. 138 of 3,200 calls that waited in a paused gateway got a final 401 or 404.
The fixer then tried a token that was revoked during the pause: 203 of 500 cancels took effect, and 1 of 1,000 submissions. No read did.

**Cause.** Grants that waited in the socket made the leader count as live before the chain behind them was read.

**Fix.** A grant confirms the chain for 300 ms from its demand. A denial is final only from a confirmed chain that is still current.
A cancel waits for a confirmation that covers its arrival. Cancels and submissions test their token again under the route's lock.

**Cost and limits.** While grants take over 300 ms, when nothing is admitted either, a wrong token gets `unavailable`. A change can still be missed for those 300 ms.

**Tests.** `TestDenialIsFinalOnlyAfterAGrantForARecentDemand`, `TestReplacedCatalogConfirmsNoDenial`,
`TestCancelWaitsForAConfirmedChainAndEndsIfItsTokenIsRevoked`, `TestSubmissionIsRefusedIfItsTokenIsRevokedBeforeItEntersItsRoute`.
