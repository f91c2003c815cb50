# OC3: a leader of 05b570c failed requests an hour before their deadline

**Found by** the tester of the operator's tools: after a failover and a rolling rollback, about 80 of 100 `fail_late` requests ended as `deadline_exceeded`. Neither release does so alone.

**Cause.** The fixes of H6 and HB4 also set `clock_lost` after a delay that they had measured. 05b570c reads that field as "every earlier deadline has passed", which is H1.

**Fix.** The field again means only an outage of unknown length. The ledger remembers the term of the last `clock_lags` separately, in a field that 05b570c ignores.
The fix of LC6, made at the same time, repeats the lags in every term, which would have made requests `completed_late` after two plain leader changes. So only changed lags count.

**Cost.** A leader of 05b570c does not count such a delay in `completed_late` or for `fail_late`. The tester of this fix showed that as WC4 (`operator/mixed_versions_extend_deadline`).
It stays open: 05b570c knows no value between "no time" and "any time", and failing early is worse.

**Tests.** `TestMeasuredDelayOfACommitIsNotLoggedAsALostClock`, `TestClockLagsAloneMakeEarlierTermsLate`, `TestRepeatedClockLagsMakeNoFurtherTermLate`.
