# HD4: `not_started` with a delay never ended beside other traffic

- **Found by** the core tester.
- **Symptom:** A request with a deadline of 2 s was `accepted` after 45 s and 319 calls.
- **Cause:** The fix of HC3 excuses a delay while the item has budget, and each requeue gave it a new one.
- **Fix:** Once a worker has returned an item, the budget that is sent with it ends at the request's deadline. The same request ends after 5 s.
- **Rejected:** That limit for all items, since a paused replica holds an item without budget for longer.
- **Cost:** As for HC3.
- **Test:** `TestLateItemHasNoBudgetOnceItWasNotStarted`.
