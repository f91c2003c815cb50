# DD1: one rejected webhook stopped a backlog for good

**Found by** the tester of the fix of [OD1](OD1-parking-overruns-disk.md), which caused it. The sink's offset stayed before a rejected outcome with over half of the disk free. Delivered outcomes then filled the disks.

**Cause.** Parking had to leave room for the outputs of the whole backlog, but only the acknowledgement that parks could free that room.

**Fix.** Once the first rejected outcome of a call is past its retention, the call needs only half of the margin, which is less than large outputs leave. Before that, the feed would keep those records anyway.

**Rejected.** That priority for every call: during a receiver's outage, copies of outcomes with a long retention would take the space of accepted requests. Priority for calls that pass more records than they park: a short outage would still block the backlog.

**Cost.** If a second sink keeps the originals, the copies can delay accepted requests. On a disk under about 1.2 GiB that is already full, 16 results of the largest size may still not fit.

**Test.** `TestExpiredOutcomeIsParkedOnADiskThatOutputsHaveFilled`.
