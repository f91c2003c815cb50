# K13: hanging documents stop pool

Found by the admission tester. Two hanging documents stopped a pool of four.

- **Cause.** Their hedges took the other two workers.
- **Fix.** While two batches are overdue at workers that answer pings, no hedge takes the last worker. Three such documents can still stop it.
- **Cost.** As for ST12.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`.

## Three documents

- **Cause.** Two documents and a hedge held three workers. The stream was restricted, but the batch that tests for a coincidence took the fourth.
- **Fix.** With a limit of one worker, that batch does not take the last one while two of the stream's batches are overdue at workers that answer.
- **Rejected.** Counting a hedge as the second batch: one slow document would then stop its stream in a pool of three.
- **Cost.** If the services of those workers are frozen instead, the stream waits for their timeout while the others keep the last worker.
- **Open.** Documents that start before the first is overdue at a second worker look like any others. Keeping a worker from them means never giving
  a stream the whole pool.
- **Tests.** `TestOnlyASecondHangingDocumentKeepsItsStreamOffTheLastWorker`.

Reviewed again, without a change: with one document for each worker, every batch starts before any evidence exists, and a running handler cannot be stopped before its timeout.
