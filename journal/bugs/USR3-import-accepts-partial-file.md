# USR3: a file that was still being written was imported truncated

**Found by.** The tester who followed the user documentation.

**Symptom.** A writer paused for 2 s. The stage got 1,000 of 4,000 bytes, and a repetition repaired nothing.

**Cause.** A second without a change counted as complete, and nothing was kept to notice later growth.

**Fix.** A file that a process has open for writing is rejected: the kernel refuses a read lease for it. Growth after the accept gives `changed`.

**Tests.** `TestFileIsRejectedWhileItIsWritten`, `TestImportReportsSuccessOnlyForContentThatHasRunOnce`.

**Remaining.** NFS and SMB refuse leases for other reasons, and only the owner or root may take one. There a paused writer cannot be told from a finished one, so only `changed` applies.
