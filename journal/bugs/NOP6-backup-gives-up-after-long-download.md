# NOP6: a backup failed at its gateway's first restart after a long download

**Found by.** The tester of the operator's tools.

**Symptom.** A restart after 2 minutes of one download discarded the backup.

**Cause.** The timeout for retries counted from the download's start.

**Fix.** It starts again after each attempt that has received data, up to ten times.

**Tests.** `TestLongDownloadOutlastsARestartOfItsGateway`.
