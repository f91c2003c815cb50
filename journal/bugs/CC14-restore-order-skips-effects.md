# CC14: the sink skipped effects if restored clusters started in another order than their restores

**Found by** the tester of clients: the table had 3,559 of 662,916 effects, at a lag of 0.

**Cause.** A gap ends at the time of the restore command. The sink kept the offset from the cluster that was restored last, and the other cluster's feed
grew past it. A restore keeps the cluster ID, which was all that identified a feed.

**Fix.** The end of the last range in `TABLE_skipped` identifies the cluster that the offset belongs to. At its start, and after `OUT_OF_RANGE`, the sink
requires that the feed has a gap that ends there, or one that covers everything copied since. Otherwise it undoes the skip if it has copied nothing since,
and exits if it has: this feed will use those rows' primary keys.

The webhook sink reads its offset from the cell, so it is not affected. The manual gives other sinks the same rule.

**Rejected.** Undoing the skip also after rows were copied: the sink would stop at the first collision, days later, and forget what it holds.

**Failed attempts** at offsets that two restores never share. Both were built and run.

- A second gap, up to the time of the restored cell's first term. The script passed. But with the clusters run as first, second, first, the last feed still ended
  7.5 million offsets before the other one. The cell also took the gap for a forced recovery, which brought RB7 back
  (`TestRestoredCellServesEveryKeyBesideACellThatWasNeverAdded`).
- A gap that ends at the time in nanoseconds, which puts restores 1,000 times further apart. After a rollback by a restore with 05b570c, the feed was
  behind the sink for good, and the sink exited.

**A third failed attempt:** a gap up to the present time in each term of a restored cell that begins without a clock estimate, as after a restart of the whole cell.
The script passed, and the sink copied four turns of two clusters. But it broke the documented procedure. One restart with the wall clock an hour ahead moved the
feed an hour ahead. After the next restore, the feed was behind the sink, which exited with 0 of 5 new effects. Today only the clock of `vireo restore` matters.
Each restart also held requests back for 4.7 s as a forced recovery, and the gap's end is the generation of N2's marker, so a restarted old majority would win it. A new kind
of gap could avoid those two, but not the wall clock.

**Why no fix is possible without that clock.** Let A and B be restored from one backup. They share no disk and no certificate, and the sink may be down. A has the same inputs whether
it starts before B or after it, apart from the wall clock, and so has B. Each therefore picks the same first offset in both orders, and in one of them the later feed is the lower one.

**Cost and limits.** One query and one status call per start. Two such clusters can still use the same offsets (`operator/earlier_restore_reuses_feed_offsets`).
A gap that 05b570c skipped, or that preceded the
table's first offset, is not recorded, and so not checked.

**Tests.** `TestSinkCopiesAClusterThatWasRestoredBeforeAnIdleOne`, `TestSinkStopsAtAFeedThatReusesTheOffsetsOfItsRows`.

## Resolution

Fixed by [history IDs](../history-ids.md): two restores can still share offsets, but no cursor.

**Tests.** `TestReaderCannotUseTheCursorOfAnotherRestore` replaces the script, which compared offsets.
