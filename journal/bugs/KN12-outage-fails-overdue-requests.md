# KN12: an outage of a handler without a readiness check failed overdue requests

- **Found by** its developer, as the cost of [QD3](QD3-unavailable-document-stops-stage.md).
- **Symptom:** Healthy requests that were past their deadline ended as `attempts_exhausted`.
- **Cause:** Every decline of a lone overdue request counted against it.
- **Fix:** It does not if another request has been declined too, and no batch has finished since the first declines of both, for up to 10 minutes.
- **Test:** `TestOverdueRequestsThatAreAllDeclinedUseNoAttemptUntilAnotherSucceeds`.
- **Cost:** Several bad documents at a stage without other traffic end 10 minutes later.
- **Still open:** a lone request, a longer outage, a queue that moves to another shard, and overdue requests that are deferred. Without a success or a failed check, an outage and bad documents give the same answers,
  so any rule that ends the documents in finite time also fails the requests of a long enough outage.
