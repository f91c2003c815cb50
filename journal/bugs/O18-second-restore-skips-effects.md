# O18: restoring an older backup first makes the sink skip a newer one's effects

**Found by** the operator tester, with `operator/second_restore_skips_effects`: 50 of 50 effects were missing, at a lag of 0.

**Cause.** One offset stood for "the table has everything before this". That is false after a gap, in which another backup can have effects.

**Fix.** The transaction that skips a gap records the range in `TABLE_skipped`. Each later restore puts the sink into a gap again. Before it
skips that one, it copies what the feed has inside the recorded ranges, and removes those offsets from them in the same transaction.

Rejected: rewinding to the table's highest row, since users may delete rows and triggers would run twice; and creating the table at the start,
which would stop a sink without the `CREATE` privilege at its upgrade.

**Cost.** A third table, from the first restore on. Gaps that an earlier release skipped are not recorded.

**Test.** `TestSinkCopiesANewerBackupAfterAnOlderOneWasRestored`. The restore test beside it once lost a port (Q2): it restored onto the ports of
the stopped cluster, which were free for the whole restore. Both now hold new ports until the restore has ended.
