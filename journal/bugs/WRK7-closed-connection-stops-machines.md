# WRK7: one document that closes a connection stopped whole machines

- **Found by** the workers tester.
- **Symptom:** A service closed the connection for one document while other slots ran documents of 40 s. 41 to 190 of 300 reserved requests were refused or late, and the document ran 15 times with `max_attempts: 3`.
- **Cause:** A lost service counted as a possible crash of the machine. Its retry was exclusive, so all other slots left their shards while it waited for their batches.
- **Fix:** The worker waits 100 ms after a retry has lost its service, and reports whether another slot has lost another request meanwhile. If none has, the loss uses an attempt as on a worker with one slot.
  Otherwise the request is first retried apart from all other retries, and runs exclusively only if that loss is shared too. The lost hedges of a slow document do not make it exclusive either.
- **Rejected:** Treating the slots as separate workers of one service. New poison documents would then use up the attempts of a healthy retry in another slot. Deciding in the dispatcher: it does not see the slots of other shards.
- **Tests:** `TestDocumentsThatCloseOnlyTheirConnectionsFailWithoutAnExclusiveBatch`, `TestServiceLossInSeveralSlotsUsesAnAttemptOnlyInAnExclusiveBatch`, `TestWorkerReportsWhetherAnotherRequestLostItsServiceToo`.
- **Cost:** One field in `BatchResult`, and 100 ms of one slot for each such retry. A document that crashes a service of several slots can crash it once more before it runs exclusively.
- **Unchanged:** A document that crashes the worker, or a service together with other slots' batches, still runs exclusively, and waits for the batches of the machine's other stages.
