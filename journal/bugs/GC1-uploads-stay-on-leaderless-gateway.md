# GC1: Go uploads stayed on a leaderless gateway behind a load balancer

**Found.** By the tester of the CC5 fix: 0 of 20 uploads succeeded, while all small calls of the same client did.

**Cause.** The connection for transfers can lead to another gateway than the session, and was replaced only after a stall. Downloads share it.

**Fix.** It is also replaced after `unavailable`, once it is 1 s old. An upload that was refused on it is tried once more, unless the
refusal took 3 s or longer, as with a silent object store. The tester's script then gives 20 of 20.

**Cost.** The client cannot tell the causes of `unavailable` apart. So during any outage, a session that uploads opens up to one connection
per second, and the uploads that were open on the previous one are refused twice.

**Test.** `TestTransferLeavesAnUnavailableGatewayBehindALoadBalancer`.
