# SB2: frozen service is not hedged

Found by a tester of the stage fixes. With two replicas, a frozen service kept its batch for the whole timeout. The fix of ST12 had caused that.

- **Cause.** A worker answers pings whatever the state of its service, and such an answer dropped the hedge for good.
- **Fix.** The last worker is withheld only from a document of 8 times the mean size, or while a second batch is overdue. A withheld hedge is considered again every 0.1 s.
- **Cost.** A slow document of ordinary size can take both of two workers, as in the release before.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`, `TestWithheldHedgeRunsOnceAFurtherWorkerJoins`.
