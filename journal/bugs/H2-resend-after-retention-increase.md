# H2, C2: a resend ran again after `retention` was raised

**Found.** By the history, clients and operator testers. Keys that had finished under 2 s ran twice at `at_most_once` once the retention was 24 h
(`history/resend_reruns_after_longer_retention`).

**Cause.** An outcome keeps the retention that it was stored with, but the gateway compared a resend's age with the present one.

**Fix.** The ledger derives each increase from the logged chains, and keeps it in its state. A submission carries its age, and the leader tests it against every
retention that its first attempt may have met. An added cell lacks that history, so the previous owner makes the test too, and is asked until the increase is
one retention old.

**Rejected.** A field in `Stream`, which older builds refuse.

**Failed attempt.** The first fix had no feature level, because applying an entry does not depend on the new state. Members do not diverge, but an older gateway sends no age and
an older leader tests none, so the request still ran twice. An increase now needs level 7.

**Cost.** New fields `LedgerState.retention_increases` and `Submission.max_age_us`. An increase needs every node upgraded, and rules out a rollback. One that an older leader logged is not protected.

**Tests.** `TestOnlyAnIncreaseOfARetentionNeedsALevel`, `TestResendFromBeforeARetentionIncreaseGetsThePreviousRetention`, `TestMovedKeysAreHeldWhileAResendCanPrecedeARetentionIncrease`.
