# NVA2: two large splits got small documents refused

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** After two documents of 400 parts, 45 of the stream's 50 reserved documents of two parts were refused, for about 30 s.
- **Cause:** Since REV1's fix, the mean part count decides whether a request without `part_count` is feasible. Only probes lower that mean, and any backlog refused a probe.
- **Open:** `workers/large_splits_refuse_small_documents.py` is an expected failure.
