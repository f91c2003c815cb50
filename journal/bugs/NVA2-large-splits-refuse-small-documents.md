# NVA2: two large splits got small documents refused

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** After two documents of 400 parts, 45 of the stream's 50 reserved documents of two parts were refused, for about 30 s.
- **Cause:** Since REV1's fix, the mean part count decides whether a request without `part_count` is feasible. Only probes lower that mean, and any backlog refused a probe.
- **Fix:** Only a request's own `part_count` decides whether its parts fit. This undoes REV1's fix for requests without one.
- **Rejected:** A low estimate of the count instead of the mean. After only large documents it is as high, and a probe takes ten refusals.
- **Test:** The cases without a hint in `TestSplitRequestIsRefusedIfItsPartsWouldEndLate`.
- **Cost:** REV1 is open again without `part_count`.
