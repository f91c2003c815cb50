# A13: deferred document pauses pool

Found by the admission tester. One document with `retry_after_ms: 20000` paused all eight workers.

- **Cause.** The dispatcher did not know of the pauses, and gave the document to one worker after another.
- **Fix.** A result states its worker's pause. The worker gets no batch in that time, and from the second pause by one stream they count against that stream's limit like lost workers. Holding only the document would not cover a tenant with many. The first version lifted the restriction with the last pause, and the stream's backlog then took every worker.
- **Cost.** One optional field. Such a stream pauses three workers, so it can still stop a pool of three.
- **Tests.** `TestDeferredDocumentsPauseOnlyTheShareOfTheirStream`, `TestSuccessOfADeferredRequestTakesItsPausesBack`.

## A pool of three

- **Cause.** The batch that tests for a coincidence took the last worker.
- **Fix.** It does not after two pauses by a stream whose limit is one worker.
- **Cost.** If two of three services ask for a delay for reasons of their own, both in batches of one such stream, that stream waits for the first to end.
- **Open.** One pause is no evidence against a document, and a replica must obey the delay for all streams. So a pool of two can still stop.
  So could one of three in 4 of a tester's 9 runs (TC7), probably because a hedge starts while the second worker still holds its result.
- **Tests.** `TestDeferredDocumentDoesNotPauseTheLastOfThreeWorkers`.

## The hedge (TC7)

- **Cause.** The guess above was right: a test reproduces it.
- **Fix.** The hedge of a request that has paused a worker does not take the last one, while the overdue worker answers.
- **Result.** None of 6 staggered runs failed, against 2 of 6 before. With several clusters starting together on three cores, 8 of 14 still failed, against 2 of 6 before; most missed far fewer
  requests than a stopped pool does, but two did not. A ping that takes over 50 ms lets the hedge start, so the script stays listed.
- **Cost.** If the second worker's service is frozen instead, that request waits until the pause ends.
- **Reverted** because of that cost: [TD6](TD6-deferred-request-loses-hedge.md).

## The pool of two

- **Fix.** Pauses that are charged to a stream [apply to it alone](../stream-pauses.md), and a replica no longer holds a deferred result, which was the cause of the hedge.
- **Limit.** A call that defers several streams pauses its worker for all.
- **Tests.** `TestWorkersThatOneStreamHasPausedServeTheOthers`, `TestWorkerThatDefersASecondStreamIsPausedForAll`, `TestDocumentThatItsServiceAlwaysDefersDoesNotStopAnotherStream`.
