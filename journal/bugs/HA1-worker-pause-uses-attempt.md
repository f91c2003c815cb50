# HA1: worker pause uses attempt

Found by a tester. SIGSTOP of a worker until after the stage's timeout used an attempt, and could end an HTTP worker.

- **Cause.** The worker blamed the batch for a timeout that passed while it was stopped. A response that coincided with the timeout looked like a handler that had ignored it.
- **Fix.** The worker samples its clock, and reports a timeout after a pause like a lost service. The grace periods of the watchdog and of `PerItem` begin when the process resumes. An HTTP response at the timeout is an item timeout.
- **Cost.** Ten timer events per second and worker. A pause below 0.3 s is not recognized.
- **Tests.** `TestPauseOfAWorkerBeyondTheTimeoutUsesNoAttempt`, `TestResponseAtTheTimeoutIsAnItemTimeout`.
