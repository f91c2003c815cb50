# AE4: the PostgreSQL sink exited during a switchover

**Found.** By the tester of QD2's fix: with two servers on loopback that require TLS, the sink exited with 21 of 200 rows.

**Cause.** Since that fix, pgx rejects a standby and tries it again without TLS. That attempt's SQLSTATE 28000 was the first server error among the joined ones, and is permanent.

**Fix.** The error is transient if any server has accepted the login and was passed over as a standby. That also covers an old primary that rejects logins.

**Cost.** If only the primary rejects the login, the sink logs that and retries instead of exiting.

**Test.** `TestRejectedLoginIsTransientWhileAStandbyAccepts`.
