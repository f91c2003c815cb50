# NPA1: a plain retry resumed a cancelled split request

**Found by.** The tester of the fixes to parts. COR14's fix had caused it.

**Symptom.** A request with a part in doubt was cancelled after its join. `vireo requests retry` without flags ran its later `at_most_once` stage.

**Cause.** Its code became `effect_unknown`, so it was kept. `at_most_once_started` looked only at open intents, and the joined part had none.

**Fix.** Such a failure has `at_most_once_started`, as a cancelled whole request in doubt always had. It stays in the list, where an operator finds the effects in doubt.

**Tests.** `TestCancellationInALaterTermRevealsAPartInDoubt`.

**Failed attempt (NLA2).** Setting the flag for every `effect_unknown` made a plain retry skip the failures of `idempotent` stages. The tester of the later fixes found that; `TestPlainRetryResumesAnIdempotentStageInDoubt` shows it.
