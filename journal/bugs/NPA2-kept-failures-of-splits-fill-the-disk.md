# NPA2: kept failures of split requests filled the disk and stopped the cell

**Found by.** The tester of the fixes to parts. [KN16's fix](KN16-failures-beyond-the-share-are-dropped.md) had caused it.

**Symptom.** On disks of 256 MiB, 100 accepted scans each lost one page of 20. A fifth of them waited for space until `keep_failed` ended, and other streams got `storage_full`.

**Cause.** The share was checked only at the accept, on the assumption that kept content only moves. A split's failure also keeps the results of its other parts, whatever the size of its payload, and any failure keeps its stage's input.

**Fix.** Once kept failures have half of the spare space, a failure with more than 1 KiB of such content is listed as `not_kept`. A failure with only its payload, as after a restore, is always kept.

**Tests.** `TestKeptFailuresOfSplitsLeaveDiskSpaceForTheAcceptedRequests`.

**Cost.** That part of KN16 remains: such a failure cannot be retried. Release 2752578e dropped it at a fifth of the space. Untried: keep only the payload, and restart a route without effects from its first stage.

**Failed attempt (NLA1).** The limit first applied to retries and backlogs too. A retry that failed again then lost a failure that had been kept, as the tester of the later fixes showed. Both start only while there is room, so they are exempt, except the splits of a backlog.

**Failed attempt.** A limit near the reserve left a retry no room to finish on disks of 64 MiB.
