# WF2: on a slow link, cancels made every read and resend time out

**Found by** the tester of [CF3's fix](CF3-paused-gateway-uses-old-chain.md), which caused it. At a round trip of 1.3 s, all 120 calls got 504.

**Cause.** A cancel waited for the chain's confirmation at the head of the lookup queue, and `--commit-timeout` included that wait.

**Fix.** Such a cancel waits in a queue of its own, and the confirmation restarts its timeout.

**Cost.** On a slow link a cancel still takes almost two round trips, and its `unknown` can take twice `--commit-timeout`. A later read can overtake it.

**Test.** `TestUnconfirmedCancelBlocksNoReadAndKeepsItsCommitTimeout`.
