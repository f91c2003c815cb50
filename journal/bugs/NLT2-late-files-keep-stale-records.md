# NLT2: files that arrive after their moved manifest keep stale records

- **Found by** the tester of [NIS2's fix](NIS2-stale-record-hides-later-run.md), which leaves this trigger. Release 2752578e, which recognizes no move, also runs the documents again.
- **Symptom:** A trial has resubmitted 20 of 100 expired documents. The manifest is imported at a new path before those 20 files are there.
  They stay `expired` after they arrive, and `--resubmit expired` runs them again, although they have succeeded (IMP5).
- **Cause:** `copyMovedRecords` removes the file `moved` after one comparison, even if a newer record could not be compared because its file was absent. Later runs compare only unsent documents.
- **Fix:** `moved` stays while a sent document has a newer record whose content is not there, absent or incomplete.
- **Cost:** If that content never arrives, each run loads the earlier imports and compares those documents again.
- **Test:** `TestFilesThatArriveAfterTheirManifestTakeOverWhatATrialHasResubmitted`.
