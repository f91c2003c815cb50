# CF4: behind the documented nginx, a rolling restart gave 502 for up to 9 s

**Found.** By the tester of clients and connectors. Both gateways were ready meanwhile.

**Cause.** One refused connection removes a gateway from nginx for 10 s.

**Fix.** The documented configuration lists each gateway again as `backup max_fails=0`.

**Rejected.** `max_fails=0` alone: half of the calls would wait for a dead host for as long as it is down.

**Test.** `TestDocumentedNginxUsesARestartedGatewayWhenAllHaveFailed`.
