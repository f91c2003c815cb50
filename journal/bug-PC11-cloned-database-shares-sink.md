# PC11: a physical copy of a database passes for the sink's destination (open)

**Found** as a tester's lead, which a developer reproduced with `pg_basebackup`: sinks with one name ran against the original and the copy.
Either one's acknowledgements then release effects that the other lacks. One that is behind for longer than the retention exits with an error.

**Cause.** The destination is the server's system identifier, which a physical copy keeps.

**Why no fix is possible.** A promoted standby is such a copy, and its sink must continue. The copy's bytes and the sink's calls are the same whether the
original is lost, or runs on with its sink stopped, which is when it loses effects. A random ID in the database would be copied too. The timeline and the
address also change in a failover.

**Test.** `operator/cloned_database_shares_sink`, an expected failure.
