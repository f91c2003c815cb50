# SCH5: a reservation turned refusals into late results

**Found.** By the scheduling tester. On a route that takes 2.5 s of 4 s, all of a reserved burst was accepted, and half was late.

**Cause.** A request that fitted its bucket was accepted behind a backlog of its whole deadline.

**Fix.** That backlog is at most 95%, as for any other request, of its time left less the time that it needs alone.

**Tests.** `TestReservedBurstLeavesTimeForItsRoute`.

**Cost.** A reserved burst that needs over 95% of its slack is refused in part. The guarantee has none of the further reserve for errors, so the end of a burst can still be late on a busy host: 6 to 7% of the accepted requests, on real processes at a load average over 100.

**Failed attempts.** Without the 5%, 9 to 12% were.
