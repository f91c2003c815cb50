# F11: an outage that looks like "not found" was taken for loss

**Found by.** The connectors tester (`connectors/store_outage_is_taken_for_loss`).

**Symptom.** While a directory store was an empty mount point, or a proxy before S3 answered 404, accepted requests used up their attempts and intact
results read as `result_lost`. An upload went below the mount point and was lost.

**Cause.** Every "not found" became `ErrLost`, and fileblob creates missing directories.

**Fix.** An absence must be confirmed: in a bucket by a listing of that name, and in a directory by a lookup through an open handle of the
subdirectory `CLUSTER_ID`. Writes use the same handle. A marker object was rejected: existing stores have none, while they all have that subdirectory.
Files are now written without fileblob, with mode 0600.

**Cost and limits.** One listing per missing object. A process that has never seen the subdirectory, and has read no reference, cannot distinguish an
empty mount point from a new store, and writes there. The manual therefore names a directory below the mount point.

**Test.** `TestEmptyMountPointIsAnOutage`, `TestProxyWithoutARouteIsAnOutage`, `TestOnlyItsOwnerCanReadAnObjectFile`.
