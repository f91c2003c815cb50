# P8: `plan` drops a deadline column with another name

**Found by** the deployment tester, with `deployment/trace_deadline_column_is_dropped`: 11 replicas where 29 are needed.

**Cause.** The check of ignored columns had no words for deadlines.

**Fix.** Without a deadline column, an ignored one whose name has `deadline`, `slo`, `sla`, `timeout`, `budget` or `due` is an error that `--deadline-column` resolves.
A trace with such a column that means something else now needs `--deadline-column none`.

**Test.** `TestAmbiguousColumnsAndUnitsAreErrorsThatAFlagResolves`.
