# NLS4: `--resubmit unknown` skips documents during an outage

**Found by.** The tester of the last fixes.

**Symptom.** After a pause of 40 s, 16 documents stayed `unknown`, and the command exited with 1.

**Cause.** Since NLA6's fix, `mayHaveUnfinishedRequest` takes a failed read for an unfinished request, and nothing repeats the read.

**Fix.** None; it is open.

**Tests.** The expected failure `import_resubmit_skips_during_outage.py`.
