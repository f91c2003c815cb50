# NLA10: a moved source whose first files had changed ran twice

**Found by.** The tester of the later fixes.

**Symptom.** With 8 of 500 changed, 492 ran twice.

**Cause.** The sample was the first 16 shared keys.

**Fix.** It is 64 pseudorandom ones.

**Tests.** `TestMovedSourceIsRecognizedAfterItsFirstFilesHaveChanged`.

**Cost.** Up to 64 files are read for each candidate. A source of which about half has changed can still be judged either way.
