# UD1: with `prefer-standby`, the PostgreSQL sink rejected its primary

**Found.** By the tester of AE4's fix: the sink exited with no row stored.

**Cause.** That fix wrapped every error of the validation, and pgx asserts the type of `NotPreferredError`.

**Fix.** That error is not wrapped.

**Test.** `TestPrimaryIsUsedIfTheURLPrefersAStandby`.
