# NCL3: after a short outage of the store, joins failed for good

**Found by.** The tester of clients and connectors.

**Symptom.** A join of 160 parts that takes 2.3 s of its 3 s ended as `attempts_exhausted` on a healthy store. A hang used all attempts of a join of 800 parts.

**Cause.** For 5 min after a failed read, a probe preceded each download, which doubled the round trips. In a hang, the join waited 250 ms for the probe of every part, until its timeout.

**Fix.** A read that follows a successful one within 250 ms needs no probe; its pauses are still limited. A join stops reading, and is postponed, once a probe is overdue.

**Test.** `TestJoinAfterAnOutageProbesFewPartsAndIsPostponedByAHang`, `TestReadThatFollowsASuccessfulOneNeedsNoProbe`, and `store_outage_fails_join.py`.

**Cost and limits.** The first reads of a batch still take one more round trip in that period.

**Rejected.** Stopping at any error would prefetch only eight parts for each attempt from a store that pauses, so such a join would never end.

**Effect on PAR14.** Before its fix, in one run, that join ended as `attempts_exhausted` after 32 s, where it had waited without end.
