# NOT4: a backlog from before the upgrade follows later changes of its join (open)

**Found by.** The operator tester. It is what remains of COR3 and COR11.

**Symptom.** 2752578e accepts a backlog, and the join changes after the upgrade. From `fail` to `continue`, 50 of 50 requests succeed without a page. With a moved join, all fail.

**Cause.** Such accepts list no splits, so `ResolveSplit` reads the present chain.

**Designs so far, none built.** The stage could keep its first join for accepts without splits. But a new accept also has none if its route does not split, and would then be joined by a stage that no longer expects parts.
A marker in new accepts would tell them apart, and cost every cluster that has ever removed a split. A refusal of the change needs a count of the older requests, which the queues lack.

**Next attempt.** The ledger records the splits and the term at the entry that raises the disk format. The leader adds them when it starts or recovers a request of an earlier term.

**Test.** `operations/upgraded_backlog_loses_split_settings.py`, an expected failure.
