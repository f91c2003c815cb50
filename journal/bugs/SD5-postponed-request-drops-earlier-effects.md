# SD5, TD5: a postponed `fail_late` request lost the effects of its earlier stages

- **Found by** a developer, reading the fix of [CD3](CD3-fail-late-after-download-drops-effects.md). A tester showed it.
- **Symptom:** A transactional stage finished on time, and the store denied the next stage's reads until the deadline. Up to 6 of 6 effects never reached the sink, and the error named the first stage.
- **Cause:** A dispatcher dropped a postponed item with its uncommitted effects, and the leader failed it at its last checkpoint.
- **First fix, removed:** A postponed `fail_late` item with such effects became a checkpoint. That caused [WD4](WD4-checkpoint-keeps-unreadable-input.md), and could not cover an output that was dropped for lack of memory or disk space.
- **Fix:** The leader [keeps the effects apart from the output](../fail-late.md#effects-apart-from-outputs). With full disks, none of 60 requests lost its effect.
- **Limit:** Those effects are in memory only. An outcome without them does not list their stages, and its message says that later results are discarded.
- **No bug:** A cancellation promises only the stages up to the last checkpoint.
- **Tests:** `TestResultThatDoesNotFitTheDiskKeepsTheEffectsOfEarlierStages`, and the simulation's rule `lost_effects`.
