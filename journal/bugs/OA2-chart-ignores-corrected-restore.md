# OA2: the chart ignored a corrected restore.rerunUnfinished

**Found by.** The operator tester.

**Symptom.** The init job exited with 0, and the pods restored with the first value, so an `at_most_once` stage could run twice.

**Cause.** The job compared only the backup's ID with the record in the Secret.

**Fix.** It compares the parameters too, and names the commands that start again. It cannot rewrite the record, since some members may have restored
already.

**Cost and limits.** An upgrade that changes one of these values fails.

**Test.** `TestChangedRestoreParameterIsRefused`.
