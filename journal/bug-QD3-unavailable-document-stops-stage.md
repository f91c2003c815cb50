# QD3: `ErrUnavailable` for one document stops the stage (open)

- **Found by:** a tester of the clients, by reading. A developer reproduced it on a cluster with two Go workers.
- **How it showed:** the handler returned `ErrUnavailable` for each batch with one document. In 25 s the workers left 50 times, the document got no outcome,
  and 95 of 100 other requests were refused. An item error with both `ErrUnavailable` and `ErrNotStarted` does the same.
  With either one alone as the item's error, only that document fails.
- **Cause:** the worker believes the handler. It leaves for 1 s and returns the batch, which uses no attempt, so the next worker gets the document at once.
- **Fix:** none was implemented. Charging attempts would fail accepted requests during a real outage of a handler without `CheckReadiness`,
  which `ErrUnavailable` promises not to do. Left to try: isolate a request that is returned repeatedly, and postpone it with a growing delay, without an attempt.
- **Test:** `known/unavailable_document_stops_stage.py`, expected to fail.
