# OD1, OD2: parking webhooks overran the disk reserve

**Found by** the tester of the operator's tools. A receiver rejected a backlog that was larger than the free space. All members exited with ENOSPC, and again at each restart.
A replay on a full cell did the same (OD2), because it parks the undelivered outcomes again.

**Cause.** Parking logs a copy of each outcome, and only the reports of requests were checked against the disk space.

**Fix.** An acknowledgement that parks claims its space, and must leave the margin and the room for the accepted requests. Otherwise it fails with `Unavailable`, which sinks of every release repeat.
A replay needs half of the margin, since it moves records in order to delete others. The sink stops reading at 65,536 waiting rejections.
All other proposals are small or come from an operator: the timeline, the cost model, the chain, and the other changes of sinks.

**Rejected.** Refusing to park during `storage_full` would let one rejected message hold the feed that fills the disk.

**Cost.** While a copy does not fit, the sink's offset waits, and a restart of the sink repeats the deliveries after it. Expiry, `sink parked discard` or `sink remove` ends that.

**Test.** `TestParkingWaitsForDiskSpace`.
