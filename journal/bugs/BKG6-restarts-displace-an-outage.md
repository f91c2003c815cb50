# BKG6: `fail_late` forgot an outage after 32 later restarts

**Found by.** The tester of background streams.

**Symptom.** After an outage of 45 s and 38 restarts, 20 of 20 requests reached an `at_most_once` handler 10 s after their deadline.

**Cause.** The log kept 32 clock lags, and dropped the oldest, however long its outage.

**Fix.** It keeps 256. Beyond those it drops first the ones older than the longest deadline, and then the one whose neighbours are closest.

**Tests.** `TestLaterRestartsDoNotDisplaceAnOutage`.

**Cost.** A field of `ClockLag`, and up to 5 kB in the entries that repeat the lags.

**Remaining.** With over 256 outages of a whole cell in 7 days, a deadline can be extended by about 2/256 of their total length. An exact answer needs one record for each outage.

**Wrong guess.** Dropping the shortest outage each time moves the same term again and again when all are equal, so its error has no bound.
