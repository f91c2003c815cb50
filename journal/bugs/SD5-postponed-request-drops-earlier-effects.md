# SD5, TD5: a postponed `fail_late` request lost the effects of its earlier stages

- **Found by** a developer, reading the fix of [CD3](CD3-fail-late-after-download-drops-effects.md). A tester showed it.
- **Symptom:** A transactional stage finished on time, and the store denied the next stage's reads until the deadline. Up to 6 of 6 effects never reached the sink, and the error named the first stage.
- **Cause:** A dispatcher dropped a postponed item with its uncommitted effects, and the leader failed it at its last checkpoint.
- **Fix:** A postponed `fail_late` item with such effects is reported as a checkpoint, like one that reaches no shard. Leaders of earlier releases accept that too.
- **Cost:** One log record for such a request. Its input is not computed again, so one that stays unreadable makes it wait for its deadline.
- **Open:** An output that is dropped for lack of memory or disk space takes its effects with it, as does a lost dispatcher. A checkpoint needs the very space that is lacking.
  The outcome then does not list that stage as completed, so it agrees with the feed. `storage/dropped_output_loses_earlier_effects.py` shows it.
- **No bug:** A cancellation promises only the stages up to the last checkpoint.
- **Test:** `TestPostponedFailLateItemCheckpointsItsEffects`.
