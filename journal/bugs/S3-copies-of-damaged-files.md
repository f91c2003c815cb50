# S3: snapshots and backups copied a damaged file unchecked

**Found by.** The storage and operator testers (`storage/snapshot_copies_damaged_file`, `storage/backup_copies_damaged_file`,
`operator/backup_copies_damaged_file`).

**Symptom.** One inverted bit reached a replacement member, or all members of a restored cell, and one read then stopped a majority.

**Cause.** The checksum of a transfer was computed over whatever the sender read.

**Fix.** The sender verifies each record file, index file and Pebble table just before it sends that file, and stops on damage. The receiver of a
snapshot verifies each round, and `vireo backup` and `vireo restore` verify their copies. Verifying inside `Ledger.Snapshot` was rejected: every round
would read the whole ledger.

**Cost and limits.** Each side reads a file once more; the sender normally from the page cache. A restore refuses an earlier backup that holds damage.

**Test.** `TestDamagedSnapshotFailsOnlyItsSender`, `TestSnapshotSenderSendsNoDamagedFile`.
