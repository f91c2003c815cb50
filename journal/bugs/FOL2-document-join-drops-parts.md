# FOL2: a join under the `document` or `inference` protocol succeeded without its parts

**Found.** By the tester of other reports' leads: 10 of 10 requests had an empty result.

**Cause.** `selectContent` ignored `Item.Parts`. Only a cluster file that also names the protocol was checked.

**Fix.** Such an item fails with `stage_error` and a message that names the protocol. With `keep_failed`, a retry resumes at the join.

**Test.** `TestJoinFailsUnderAProtocolWithoutParts`.

**Cost.** None. `--send payload` at a stage with `ignores_payload` is a similar mismatch, and is unchanged: the worker is not told that a payload was removed.
