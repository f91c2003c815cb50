# NLS1: a source runs twice if a small part of it reaches the new path first

**Found by.** The tester of the last fixes. NLS2 has the same cause.

**Symptom.** After a trial with 3 rows of a moved source, 197 of 200 expired documents ran again (NLS1). A directory that was moved in two steps repeated 120 of 200 (NLS2). Release 2752578e repeats all 200.

**Cause.** Since NLA9's fix, a small part becomes an import of its own with a copy of only the shared records. The next run continues that copy.

**Fix.** None; it is open. NLA9's fix stays, because a cancel ended another import's requests without it. Untried: copy the other finished records as unlisted, without counting them in the new import's report.

**Tests.** The expected failures `import_adopts_trial_of_moved_source.py` and `import_repeats_source_moved_in_steps.py`.
