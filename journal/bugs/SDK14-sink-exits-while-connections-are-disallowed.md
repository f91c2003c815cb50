# SDK14: the PostgreSQL sink exited while its database disallowed connections

**Found by** the tester of the clients and connectors. Three seconds of `ALLOW_CONNECTIONS false` ended it with SQLSTATE 55000.

**Cause.** A failed connect was judged by the list of transient errors for statements.

**Fix.** At a connect, that code and a revoked `CONNECT` privilege are transient. A rejected login still ends the sink.

**Cost.** None.

**Test.** `TestDatabaseSettings`.
