# QD2b: the PostgreSQL sink still chose a standby

**Found.** As two leads of a tester, which a developer reproduced with two servers. With `target_session_attrs=prefer-standby`, or with one DNS name for both,
every connection went to the standby, and every transaction failed with SQLSTATE 25006.

**Cause.** QD2's check applied only to a URL with several hosts and no `target_session_attrs`.

**Fix.** Every new connection is checked for writes. That also removes the special case of UD1.

**Rejected.** pgx's own check. It is a single `SHOW`, which a pooler that splits reads from writes may send to a standby, and a pooler's URL is now checked too.

**Cost.** One query for each new connection, within `connect_timeout`.

**Test.** `TestRunningStandbyIsPassedOver`.
