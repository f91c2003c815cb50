# NLT2: files that arrive after their moved manifest keep stale records (open)

- **Found by** the tester of [NIS2's fix](NIS2-stale-record-hides-later-run.md), which leaves this trigger. Release 2752578e, which recognizes no move, also runs the documents again.
- **Symptom:** A trial has resubmitted 20 of 100 expired documents. The manifest is imported at a new path before those 20 files are there.
  They stay `expired` after they arrive, and `--resubmit expired` runs them again, although they have succeeded (IMP5).
- **Cause:** `copyMovedRecords` removes the file `moved` after one comparison, even if a newer record could not be compared because its file was absent. Later runs compare only unsent documents.
- **Next attempt:** Keep `moved` while a superseding record awaits its file, or compare a document again before its resubmission.
- **Test:** `user/import_resubmits_late_files.py`, an expected failure.
