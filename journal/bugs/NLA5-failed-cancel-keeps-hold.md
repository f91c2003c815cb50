# NLA5: a failed `import cancel` left the stream paused

**Found by.** The tester of the later fixes.

**Symptom.** After a kill and the deletion of the files, neither cancel nor resume ended the hold. The fix of NIM4 caused it.

**Cause.** Every error skipped the end of the hold, also the one that no repetition removes.

**Fix.** That error ends the hold, and is still reported.

**Tests.** `TestCancellationEndsThePauseUnlessARepetitionWouldCancelMore`.

**Cost.** The requests that it cannot identify then run.
