# A4: slow document blocks stream

Found by the admission tester. One slow document got its stream refused.

- **Cause.** Its three copies counted as three losses.
- **Fix.** Running copies count once, and a responsive worker causes no third.
- **Cost.** As for ST12.
- **Tests.** `TestSlowDocumentGetsNeitherTheLastWorkerNorAThird`.
