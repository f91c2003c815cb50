# WD7: webhook sinks kept a disk full after their receivers recovered

- **Found by** the tester of the fix of [DD1](DD1-parking-deadlocks-backlog.md).
- **Symptom:** On a full disk, two receivers answered 400 for 40 s and then 200. The cell refused requests until the sinks were restarted. The script showed it in 1 of 6 runs.
- **Cause:** A sink repeated the call that parks for as long as the cell had no room, and never sent those outcomes again, although only their delivery could free the room.
  It also started to retry what it had parked only after the last call of an acknowledgement. A replay that had to move an undelivered outcome to the end of its queue waited in the same way.
- **Fix:** A call that parks times out after 5 s, doubling up to 30 s. The sink then moves its offset to the first rejected outcome, which needs no room, and sends the rejected ones again, 16 at a time, until one fails.
  Later calls of that acknowledgement end at the first delivered outcome, so scattered rejections need room for one copy instead of 16. Each call that parks starts the retries.
- **Rejected:** Restarting the reader would repeat every delivered outcome after a rejected one. Always parking one outcome a call would let an outage take the room that a single copy needs later.
  A margin below a third, for disks that small results or other files have filled, would stop the compactions that free the feed's space.
- **Cost:** While parking waits, also for a leader, a receiver gets up to 16 further attempts for each timeout. An outcome that it always rejects still holds the offset until one copy fits.
- **Tests:** `TestOutcomesThatCannotBeParkedAreSentAgain`, `TestSinkWaitsAtARejectedOutcomeUntilThatOneFits`, `TestReplaySendsAgainWhatItCannotMove`.
