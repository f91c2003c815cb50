# PC11: a physical copy of a database passes for the sink's destination

**Found** as a tester's lead, which a developer reproduced with `pg_basebackup`: sinks with one name ran against the original and the copy.
Either one's acknowledgements then release effects that the other lacks. One that is behind for longer than the retention exits with an error.

**Cause.** The destination is the server's system identifier, which a physical copy keeps.

**Why a copy cannot be refused.** A promoted standby is such a copy, and its sink must continue. The copy's bytes and the sink's calls are the same whether the
original is lost, or runs on with its sink stopped, which is when it loses effects. A random ID in the database would be copied too. The timeline and the
address also change in a failover.

**Failed attempt.** The server's own address and port (`inet_server_addr`, `inet_server_port`) were added to the destination. The script passed. With the original
killed first, which is a failover to a replicated disk, the sink was refused as well and exited, where it continues today.

**Rejected.** Detecting only two sinks that run at once. The one that can notice is the one whose table is behind the cell's offset, so it is the victim, and stopping it
saves no effect. A failover that loses transactions shows the same offsets.

**Fix.** Each server has its own offset: see [copies of a sink's database](../sink-instances.md). The remainder is a limit in `docs/guarantees.md`.

**Tests.** `TestSinkOfACloneReleasesNoEffectThatTheOriginalLacks`, `TestSinkContinuesAfterAFailoverAndTheOldServerIsReportedUntilItIsUnbound`, `TestRestartedServerStaysOneInstance`.
