# A hedge starts after a cancellation

Found by reading the code. A request that had been cancelled was still hedged, and its outcome did not wait for a losing attempt whose handler had yet to start.

- **Cause.** Only requests without a running attempt were dropped, and inventories listed only the losing attempts that could start a further stage.
- **Fix.** No hedge of a cancelled request starts, and inventories list every losing attempt.
- **Cost.** A cancellation waits for those, up to their timeout.
- **Tests.** `TestQueuedHedgeOfACancelledRequestDoesNotStart`, `TestInventoryListsASupersededAttempt`.
