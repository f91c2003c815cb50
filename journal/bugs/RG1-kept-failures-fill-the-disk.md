# RG1: one stream's kept failures took the cell out of service

**Found by.** The independent check of retries, with each log node on a tmpfs of 128 MiB.

**Symptom.** After 569 failures of 200 KiB, the next request was not accepted within two minutes. A full disk refuses every stream and every retry, and nothing frees a kept failure before `keep_failed` ends.

**Cause.** Kept failures had no limit in bytes.

| option | verdict |
| --- | --- |
| Refuse the stream at a limit | A retry frees nothing, so the stream would stay refused for days after the repair |
| Evict the oldest | Takes back a `kept_until` that a list has shown |
| A limit on free space alone | A disk that outcomes fill to that level would keep nothing |
| Keep nothing past a limit | The list would silently omit failures |
| **Past a limit, keep only the summary, for the ordinary retention** | The failure is listed, and `retry` skips it as `not_kept` |

**Fix.** The leader compares Pebble's estimate of the kept bytes with the majority's free space, and logs its decision with the completion. Failed retries have a higher limit,
or one retry against a stage that is still broken would end every key's generations. With it, 130 of 655 failures were kept, failed a second time, and then succeeded.

My first limit fell to zero with the free space. The audit then ran while other files had filled the machine's disk to the reserve, and reported 21 `not_kept` skips with a tiny amount kept.
The spare space now counts as at least an eighth of the reserve (`TestKeptFailuresHaveAShareOfTheSpareSpace`).

**Remaining.** Objects are not counted. [KN16](KN16-failures-beyond-the-share-are-dropped.md) has since replaced the omission of content by a refusal.

**Test.** `TestKeptFailuresLeaveDiskSpaceForOtherStreamsAndTheirRetries`.
