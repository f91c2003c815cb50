# K13: hanging documents stop pool

Found by the admission tester. Two hanging documents stopped a pool of four.

- **Cause.** Their hedges took the other two workers.
- **Fix.** While two batches are overdue at workers that answer pings, no hedge takes the last worker. Three such documents can still stop it.
- **Cost.** As for ST12.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`.
