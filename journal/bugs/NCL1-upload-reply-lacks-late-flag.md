# NCL1: `Objects.Upload` returned a late result with `late: false`

**Found by.** The tester of the clients and connectors.

**Symptom.** A repeated upload got its outcome 4 s into a deadline of 2 s, unflagged.

**Cause.** Only `Exchange` judged replies.

**Fix.** `Upload` judges its reply in the same way, at its last byte.

**Tests.** `TestRepeatedGRPCUploadFlagsALateOutcome`.
