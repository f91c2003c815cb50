# COR13: a spare that started while any cell was down replaced no member

- **Found by** the core tester, and as OPS11 by the operations tester.
- **Symptom:** A healthy cell got no replacement for as long as a cell of another partition had no leader.
- **Cause:** A spare without data may be a member that has lost its disk, so it waited for the leader of every cell, without a limit.
- **Fix:** It waits for at most its `--replace-after`, the time after which it gives up a silent member too. Safety never depended on the wait: a member without data has no vote, and the log that the spare then creates names one cell.
- **Test:** `TestSpareWaitsForASilentCellOnlyUntilItsTimeout` replaces the script. The wait is the same for both reports.
- **Cost:** A wiped spare can join another cell if no member of its own answers for that long. Its own cell then needs another spare.
