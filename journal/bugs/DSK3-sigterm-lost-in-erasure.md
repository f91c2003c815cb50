# DSK3: SIGTERM during the erasure was lost

**Found by.** The disks tester.

**Symptom.** A log node that got SIGTERM while it emptied its data directory kept running.

**Cause.** The signal cancelled a context, and `syscall.Exec` then replaced the process.

**Fix and cost.** Those of [DSK1](DSK1-member-erases-its-data.md): the process is no longer replaced. No other code calls `syscall.Exec` after it has installed a handler.

**Test.** `TestMemberThatHasDiscardedItsStateStopsAndCannotBeRecovered`.
