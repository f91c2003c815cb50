# Q3: two simulation tests depended on their seeds

**Found by** the review of the tests.

**Cause.** `TestWaitsThatCauseMissesRaiseDesiredReplicas` and the flood on `demo` each ran one seed, and two constants were chosen with those runs in view. A pass said little about other arrivals.

**Fix.** The autoscaler's test runs four consecutive seeds and the flood eight, beginning with the original ones. Every seed must meet the original limit.

**What remains.** The seeds vary the traffic, not the workloads. On generated workloads a flood still breaks isolation now and then (K12).

**Tests.** `TestWaitsThatCauseMissesRaiseDesiredReplicas`, `TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart`.
