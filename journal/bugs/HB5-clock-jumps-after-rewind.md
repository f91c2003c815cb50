# HB5, CB10: a leader change just after a clock rewind failed `fail_late` requests early

**Found.** By the core and clients testers: `deadline_exceeded` after 3.75 s of 4 s, when the leader that followed a loss of the quorum was killed at once.

**Cause.** The fix of H6 lets a term start below the highest logged clock. The next term started from that highest clock, and so jumped ahead of the due times.

**Fix.** A term continues from the clock of the last entry, which the ledger now keeps.

**Rejected.** Never going below the highest clock. H6's outcome, now retained for 10.4 s of 10 s, would lose the second in which a leader without a quorum still proposes.

**Cost.** New field `LedgerState.clock_deficit_us`. A leader of an older build still jumps.

**Tests.** `TestClockLossSurvivesARestart`, `TestDueTimesAreNeitherEarlyNorExtendedAfterOutages`.
