# K7: unstarted requests in doubt

Found by the known-issues tester. `at_most_once` requests that never ran ended as `effect_unknown`.

- **Cause.** A lost worker's prefetched batch was in doubt, and a cut-off host had only 2 s.
- **Fix (partial).** A silent host gets the stage's timeout too. A prefetched batch and a 429 stay in doubt; so do the intents of a crashed host.
- **Cost.** `effect_unknown` after a power loss comes one timeout later.
- **Tests.** `TestIntentOfASilentHostLastsForTheTimeoutOfItsStage`.
