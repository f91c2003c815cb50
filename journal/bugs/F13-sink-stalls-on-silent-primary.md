# F13: the PostgreSQL sink never reaches a standby behind a silent primary

**Found by** the connectors tester, with `connectors/postgres_sink_stalls_after_silent_primary`: 0 of 50 effects in 9 minutes.

**Cause.** The driver's default timeout for one host equalled the sink's timeout for a whole transaction, so no attempt reached the second host.

**Fix.** `connect_timeout` defaults to 10 s, and also limits the pool's ping of an idle connection. A transaction that is open when the server
falls silent still waits for 2 minutes, since a trigger may take 60 s.

**Cost.** A server that needs over 10 s to accept a connection needs `connect_timeout` in the URL.

**Test.** `TestSecondHostIsUsedWhileTheFirstIsSilent`.
