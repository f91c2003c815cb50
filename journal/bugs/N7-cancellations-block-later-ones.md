# N7: cancellations block later ones

Found by the known-issues tester. 4,096 waiting cancellations blocked later ones.

- **Cause.** Probes listed only the oldest.
- **Fix.** They list all in turn.
- **Cost.** None.
- **Tests.** `TestProbesListEveryCancellationInTurn`.
