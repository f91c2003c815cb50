# C11, CB8, CB9: on a slow link, the Go SDK took two gateways in turn for silent

**Found.** By the clients testers. A payload or result of 250 KB at 10 Mbit/s never completed, nor did a page of a feed or a backup.

**Cause.** Pings and pongs wait behind large messages, and 160 ms without a complete reply moved the work to the other gateway.

**Fix.** 1 KiB received in a tick counts as a reply. A call whose payload has silenced a gateway gives the next one four times as long. A stream of
`Conn` whose session ends fails with `Unavailable`, which callers retry.

**Failed attempt.** The growing allowance alone left feeds and backups stalled, since they are not calls.

**Cost.** A call that meets several silent gateways in a row waits longer at each, up to 20 s.

**Tests.** `TestCallThatSilencesEveryGatewayGetsMoreTime`, `TestLargePageDoesNotSilenceItsGateway`, `TestStreamOfAnEndedSessionIsUnavailable`.
