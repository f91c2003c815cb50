# AC1: a new stream's first burst was accepted and late

Found by the tester of the admission fixes, as a regression of 1d4d1e8. With a setup of 400 ms, 25 of 30 documents that fitted one batch were late.

- **Cause.** The fix of K12 runs documents of unknown cost in small batches. It ignored their setups, and admission counts on full batches.
- **Fix.** The limit applies only if the six batches that it needs on one worker, at each stage, spend at most half of the request's time on setup.
- **Cost.** At a stage with a longer setup, a new stream's costly documents can fill batches again, as before that fix.
- **Test.** `TestFirstBurstOfANewStreamIsOnTimeAtAStageWithALongSetup`.
