# CC12: `vireo submit` was refused while one of its two gateways was serving

**Found.** By the clients tester: 6 and 11 of 40 commands.

**Cause.** `Dial` returned at the first answer, also that of a gateway without a leader. A refusal is tried elsewhere only if another session is open.

**Fix.** `Dial` then waits until a gateway is serving, or all have answered or failed.

**Cost.** Up to 1 s in `Dial`, if none is serving and one is silent.

**Test.** `TestDialWaitsBrieflyForAGatewayThatMayBeServing`.
