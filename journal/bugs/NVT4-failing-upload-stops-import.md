# NVT4: one upload that kept failing stopped the whole import

**Found by.** The tester of the fixes of USR8 and NCN2, which caused it.

**Symptom.** With one file too large for the store, 34 of 300 others ran. With one of two cells down, 39 ran instead of 301.

**Cause.** A document kept its slots and the turn to repeat until it was accepted.

**Fix.** After one exclusive attempt it gives both up and queues behind the others. The backoff of those attempts is shared, and any accept resets it.

**Tests.** `TestUploadsThatKeepFailingStopNoOthers`.

**Cost.** While all uploads are refused, each backoff has two of them instead of one, and `TestRefusedUploadsAreRepeatedOneAtATime` allows that.
