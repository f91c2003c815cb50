# NLS4: `--resubmit unknown` skipped documents during an outage

**Found by.** The tester of the last fixes.

**Symptom.** After a pause of 40 s, 16 documents stayed `unknown`, and the command exited with 1.

**Cause.** Since NLA6's fix, `mayHaveUnfinishedRequest` took a failed read for an unfinished request, and nothing repeated the read. `--resubmit changed` and a cancel had the same mistake.

**Fix.** These reads wait through an outage, as all others of an import do.

**Test.** `TestResubmissionWaitsThroughAnOutage` replaces the script, which passes.

**Cost.** None.
