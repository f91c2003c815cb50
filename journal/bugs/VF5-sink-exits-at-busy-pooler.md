# VF5: the PostgreSQL sink exited if it started at a busy pooler

**Found by** the tester of [QD2b's fix](QD2b-sink-stays-at-standby.md), with a PgBouncer whose pool was busy for over 10 s. No release has this bug.

**Cause.** The check for writes needs a server connection within `connect_timeout`, and a failure of the first transaction ends the sink.

**Fix.** The start repeats a check that timed out, for the 2 min that a transaction may wait.

**Cost.** Each attempt joins the end of the pooler's queue.

**Test.** `TestStartWaitsForABusyPooler`.
