# QD2: the PostgreSQL sink retries for ever at a standby

- **Found by:** a tester of the clients, as a lead. A developer reproduced it with two PostgreSQL servers.
- **How it showed:** the URL lists two hosts, and the first returns from a failover as a standby. The sink stores nothing more, although the second accepts writes.
- **Cause:** the sink reconnects after the read-only error, but without `target_session_attrs` each connection goes to the first host that answers.
- **Fix:** a URL with several hosts gets `target_session_attrs=read-write`, also if it says `any`. A URL with one host, such as a pooler's, is unchanged.
- **Cost:** one query for each new connection of such a URL.
- **Test:** `TestSecondHostIsUsedOnceTheFirstIsAStandby`, which timed out without the fix.
