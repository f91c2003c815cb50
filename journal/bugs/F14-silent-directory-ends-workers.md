# F14: a silent directory store ended the workers

- **Found by:** the connectors tester (`connectors/silent_directory_store_ends_workers`).
- **Symptom:** Three of three workers exited at their timeout, and all small requests were refused.
- **Cause:** No context interrupts a call of the file system.
- **Fix:** Opening, reading and writing run on a goroutine that the caller abandons at the stall timeout. With 256 calls blocked, further
  ones fail at once. A file is synced in parts, or the one long call for a large file would look like a stall.
- **Failed attempt:** Abandoning a write when its caller cancels it. Its file then appeared after the cleanup of a failed restore.
- **Cost:** A read from a directory is copied once more, and a write is synced up to once per MiB on a slow disk and once per 64 MiB on a
  fast one.
- **Test:** `TestSilentDirectoryFailsAtTheStallTimeout`, `TestSlowSyncIsNoStall`.

## The sweep

A leader still ran 45 s after SIGTERM, because its sweep listed, deleted and wrote its marker without that goroutine. Now all three use it. A listing ends only
with the term, since a large directory may need more than the stall timeout. The test is `TestSweepOfASilentDirectoryEndsWithItsContext`.
