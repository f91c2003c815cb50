# K13: hanging documents stop pool

Found by the admission tester. Two hanging documents stopped a pool of four.

- **Cause.** Their hedges took the other two workers.
- **Fix.** As for ST12. Three such documents can still stop it.
- **Cost.** As for ST12.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`.
