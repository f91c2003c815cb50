# R3: the webhook sink sends every retry on a dead HTTP/2 connection

**Found by** the tester of earlier reports, with `reports/webhook_reuses_dead_connection`: 0 of 5 outcomes in 120 s.

**Cause.** Over HTTP/2 a timeout resets one stream, and the connection stays in the pool.

**Fix.** The sink uses HTTP/1.1, where a timeout closes the connection. Pings would have fixed this bug, but not T4.

**Cost.** Up to `--concurrency` connections instead of one. A receiver must accept HTTP/1.1.

**Test.** `TestAttemptAfterATimeoutUsesANewConnection`.
