# OD8: a new stage whose canary names a new stream was refused

**Found by** the tester of the operator's tools. `config apply` answered `stream "pilot" does not exist` to a valid file.

**Cause.** `RegisterStages` adds the stage, with its canary, before the file's streams. The same held for a file that also sets the policy `deadline`.

**Fix.** Until the rest of the file applies, such a stage has a canary that selects no request, or none under another policy. It is on no route during that time.

**Cost.** The output shows one more change of the canary.

**Test.** `TestCanaryOfANewStageMayDependOnTheRestOfTheFile`.
