# ST12: hedge takes last worker

Found by the stages tester. One large document ran on both workers, and every stream was refused.

- **Cause.** The guard trusted a prediction that the overdue batch had disproved.
- **Fix.** An overdue worker is pinged. If it answers, a large document's hedge does not take the last worker. The first version applied that to every document; see SB2.
- **Cost.** Such a hedge waits up to 50 ms. If only the handler hangs, that document waits for the timeout.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`.
