# AG1: a lowered retention lets a repeat from a fast clock run again

- **Found by:** the independent check of the first-sent time, by reading, and then on a cluster.
- **How it showed:** under a retention of 10 s, a request was accepted with a first-sent time 2.5 s ahead. The retention was lowered to 1.5 s before its outcome.
  The key expired 1 s before its first-sent time, and an equal attempt then created a second request at an `at_most_once` stage.
- **Cause:** the gateway compares the first-sent time with the retention at the accept, but the outcome got the retention at its own commit.
- **Fix:** if that time is over 250 ms ahead, a quarter of the shortest retention, the accept stores the retention that it was compared with. The outcome is kept at least that long. Other requests store nothing.
- **Rejected:** refusing first-sent times up to a quarter of the old retention after a decrease, which refuses correct clocks for six hours.
- **Second cause:** an increase applies the previous retention only to first-sent times up to half of that after the change. With 6 s, then 1 s and then 1 h,
  a time 1.5 s ahead escaped it, and the request ran again. From disk format 3 the ledger therefore lists a decrease too, and drops a change only if a later one covers all of its first-sent times.
- **Test:** `TestHeldAttemptOfAFastClockDoesNotRunAgainAfterTheRetentionIsLowered`, and the same name with `AndRaised`.
