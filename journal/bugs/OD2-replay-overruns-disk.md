# OD2: a replay of parked webhooks stopped a full cell

**Found.** By the tester of the operator's tools: two of three members exited within 12 s.

**Cause.** A replay parks the undelivered outcomes again, with no check of the disk space.

**Fix.** That acknowledgement claims its space, and waits if it does not fit. [OD1](OD1-parking-overruns-disk.md) has the attempts and the cost.

**Test.** `TestParkingWaitsForDiskSpace`.
