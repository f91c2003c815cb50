# CC5: behind a load balancer, clients stayed on a gateway that alone had no leader

**Found.** By the clients tester: 0 of 20 Go calls and webhooks succeeded, while every new connection did. Both Python clients showed it too.

**Cause.** The Go SDK left such a gateway only for another address. HTTP clients kept their pooled connections.

**Fix.** After 1 s without a leader, the Go SDK connects to the same address again, as it does in a drain. If that gateway is serving, it ends the old session.
The gateway closes an HTTP connection after a 503 or 504 once it has had no leader for 1 s, which also helps clients other than the SDK.

**Rejected.** Doing either at once: every election would then cause a burst of handshakes.

**Cost.** While a cell has no leader, one connection a second per Go client and address, and one for each HTTP call that gets 503 or 504.

**Tests.** `TestClientLeavesALeaderlessGatewayBehindALoadBalancer`, `TestGatewayWithoutALeaderClosesTheConnectionsThatItCannotServe`.
