# NFE3: `start="now"` during a restart replayed earlier outcomes

**Found by** the tester of the fixes to feeds. An iterator that began during an outage of 12 s got the outcomes from before it, or a false 410. The fix of [SDK3](SDK3-start-now-skips-outcomes.md) caused it.

**Cause.** The gateway subtracted the reader's wait from the log clock, which omits an outage of the whole cell.

**Fix.** Each lag that a term logs for its due times now also has the clock at which the outage ended. The cursor of `start=now` carries the last four, and the rewind skips them.
A lag gets that clock only if its term wrote the last entries, since the outcomes of a term in between would otherwise be skipped.

**Tests.** `TestCursorThatIsRewoundIntoARestartReturnsOnlyLaterOutcomes`, `TestRewindOmitsThePauseOfTheLogClock` and `TestLagIsAPauseOnlyIfNoOtherTermHasEntriesAfterItsOwn`.

**Cost.** One field each in the log, `FeedStatus` and the cursor. Earlier logs lack it, which means no pause.

**Remains.** A lag is a lower bound, so every error starts the reader too early and skips nothing. After an outage whose length the cell cannot measure, such as a reboot of all members without synchronized clocks, it replays as before.
Without that length, a reader that began before the outage looks like one that began during it, and a later start would skip its outcomes. `TestCursorThatIsRewoundIntoARebootWithoutSynchronizedClocksSkipsNoOutcome` expects that failure.

**Rejected.** Counting only the attempts that reached a leader: a gateway that is cut off cannot tell that no outcome was written.
