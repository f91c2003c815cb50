# DC8: a `STATE` that does not fit delays erasure (open)

**Found.** By a developer, comparing the fixes for full disks with the erasure times.

**Cause.** The old `STATE`, the feeds and the Raft log can shrink only after a new `STATE`.

**Fix.** Expired outcomes are deleted without one. The rest needs another disk format. [DC1](DC1-postponed-state-stops-expiry.md) has the attempts and the cost.

**Test.** The expected failure `storage/postponed_state_stops_backlog.py --erasure`.
