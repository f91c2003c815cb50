# H6, S1: an outcome that committed after a loss of the quorum had already expired

**Found.** By the history and storage testers, with a retention of 10 s and an outage of 12 s (`storage/outcome_expires_at_its_commit`).

**Cause.** Retention counts from an entry's clock, which is set at the proposal, and the next term continued the clock through the outage.

**Fix.** Each member measures how long the last entries waited for their commit. A new leader sets its clock back by that wait, keeps the true due times in
memory, and logs `ClockLost` for later terms. A leader whose own proposal waited that long, as in a pause of the whole cell, proposes nothing more and resigns.

**Rejected.** A later expiry in the ledger, on which builds would disagree. Starting from the last entry's clock, which loses the second in which a leader
without a quorum still proposes.

**Cost.** A request that is still unfinished at the following leader change gets `completed_late`. A short wait still counts: up to 2 s at a failover, and up to
2 s or 0.4% of the shortest retention within a term.

**Test.** `TestNewTermOmitsTheWaitForACommitFromTheLogClock`.
