# O14: a recovery could leave no feed gap

**Found by.** The operator tester (`operator/recover_omits_feed_gap`).

**Symptom.** The PostgreSQL sink dropped a third of the later effects, and showed no lag.

**Cause.** The survivor's ledger was ahead of its log. `recover` appended the gap after the log's last entry, and the starting node discarded that log.

**Fix.** `recover` reads the ledger's position, and continues from it if the log lacks it. Its listing shows that position too.

**Cost and limits.** None, since [RB2](RB2-inspection-rewrites-ledger.md).

**Test.** `TestRecoveryLeavesAGapIfTheLedgerIsAheadOfTheLog`.
