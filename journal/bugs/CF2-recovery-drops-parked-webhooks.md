# CF2: a running webhook sink dropped outcomes that survived a recovery

- **Found by** the tester of clients and connectors. 05b570c has it too.
- **Symptom:** A sink parked 20 outcomes after the later survivor of `vireo recover` had gone down. Afterwards all 20 were readable, none was parked or delivered, and the lag was 0.
- **Cause:** The sink kept its offset in memory. It skipped the recovery's gap, and its next acknowledgement passed the outcomes whose parking was lost.
- **Fix:** An acknowledgement states the offset that the cell last reported, as `previous_offset`. A cell that holds a lower one answers `OUT_OF_RANGE`, and the sink starts again from the cell's offset.
- **Rejected:** Returning to the cell's offset on reaching a gap. An acknowledgement that waits through the outage can commit before the reader sees the gap.
- **Same mistake elsewhere:** A replay moves undelivered outcomes to the end of the parked feed, so it makes the same check. A restore loses acknowledgements as a recovery does, and is covered.
  The PostgreSQL sink parks nothing, so its acknowledgements stay true.
- **Cost:** Outcomes after the last surviving acknowledgement are delivered again, with the same `webhook-id`. An older leader ignores the field.
- **Test:** `TestRunningSinkDeliversOutcomesWhoseParkingARecoveryLost`.
