# DSH9: a request behind a deferred document "waits for a worker"

- **Found by** the dashboard tester, once, for 3.5 minutes on an idle stage.
- **Cause:** The endless wait was [COR9](BKG2-deferred-documents-stop-backlog.md), and is fixed. The text was misleading, because `describeQueued` ignored paused workers.
- **Runs:** A handler always deferred 1 or 5 documents, by 0.2 to 60 s, on 1, 2 or 4 workers, in an interactive or a background stream. Four later requests were each read for 12 s over HTTP. The page itself was not opened.
  - On 2752578e, 23 of 24 requests in six settings stayed unfinished, and each setting showed that text. Without the delay, all four finished at once.
  - On cc425922, 23 of those 24 finished within 0.3 s. The other waited 5 s for the first pause of the only worker.
  - With one worker and a delay of 60 s, cc425922 shows that text until the pause ends. Each further deferred document can add such a pause.
- **Fix:** While every worker of the shard is paused, the progress names the handler's delay and has no estimate.
- **Tests:** `TestRequestBehindADeferredDocumentOfItsStreamRuns`, `TestProgressNamesThePauseThatADeferredDocumentHasCaused`.
