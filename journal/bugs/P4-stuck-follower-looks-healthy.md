# P4: a follower with a stuck disk looked healthy

**Found by.** The deployment tester (`deployment/stuck_follower_is_reported_healthy`).

**Symptom.** After 60 s it was healthy and ready, and the crash of another member stopped the cell.

**Cause.** Health meant heartbeats, and lag counted entries applied in memory.

**Fix.** A voter that lacks entries and has made none durable for 3 s is inactive, and its lag counts from its durable log. It is not ready itself.

**Cost and limits.** None.

**Test.** `TestFollowerThatStoresNothingIsNotActive`, `TestFollowerWithAStuckDiskHasNotCaughtUp`.
