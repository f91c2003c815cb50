# PUB2: one large split document got another stream's reserved requests refused

- **Found by** the tester of the public interfaces.
- **Symptom:** After one document of 1,500 parts, 52 to 59 of a neighbour's 60 reserved requests were refused, and 18 if every request had a `part_count`.
- **Cause:** That document set the mean part count, so requests of two parts were charged hundreds. It also set its stream's usual work.
- **Fix:** The count is at most four times what it would be without its largest request, so a single request sets none. [SCH10](SCH10-usual-work-precedes-measurement.md)'s fix replaces the usual work.
  The script's variant with hints passes too. Which of the changes that landed with this one cured it was not traced.
- **Test:** `TestOneLargeDocumentHasABoundedEffectOnThePartCount`.
- **Cost:** A stream's count is learned from its second request on, and is too low if one request in 32 has over three quarters of the parts.
