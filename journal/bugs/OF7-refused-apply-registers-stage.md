# OF7: an apply that an older node prevented still added a stage

**Found by.** The operator tester (`refused_apply_raises_level`).

**Symptom.** A file added a stage and raised a `retention` while a worker ran 05b570c. The dry run passed, and the apply failed after it had raised the level to 4.

**Cause.** The cells were asked only about the registration, which needs a lower level than the whole file.

**Fix.** `UpdateRegisteredStages` first tries the registration at the file's level, in a dry run.

**Cost and limits.** One more dry run for such a file. An older node that connects between the two steps still leaves the stage registered, on no route.

**Test.** `TestNoStageIsRegisteredIfTheFileNeedsARefusedFeatureLevel`.
