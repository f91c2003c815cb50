# RA5: vireo up applied a changed file before every log node listened

**Found by.** One failure of `TestUpAppliesChangedStages` on a busy machine.

**Symptom.** The start ended with "must confirm feature level 4, but did not answer".

**Cause.** A leader needs only a majority, but every member has to confirm a new feature level.

**Fix.** The start waits until every log node listens.

**Cost and limits.** None.

**Test.** `TestUpAppliesChangedStages`, which shows it only by chance.
