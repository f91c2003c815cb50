# NIM6: a file that another user's process is writing is imported truncated (open)

**Found by.** The tester of the fixes of the import. It is the rest of USR3.

**Symptom.** The import is not root and does not own the file, and the writer pauses for over a second. The stage gets the first half, and the command exits with 0. A repetition reports the file as `changed`.

**Cause.** The kernel grants a lease only to the file's owner or with `CAP_LEASE`, so its refusal says nothing about writers.

**Attempts.** `/proc/PID/fd` of another user's process is unreadable, and inotify reports no close that has yet to happen and no open from before the watch. Without one of these, a paused writer and a finished one
leave the same metadata. A longer wait would only move the threshold, and rejecting every file of another owner would reject most sources.
