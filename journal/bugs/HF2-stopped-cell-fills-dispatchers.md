# HF2: one cell's outage filled the dispatchers, and the other cell refused everything

- **Found by** the tester of the core.
- **Symptom:** A cell with a backlog lost its quorum. The workers went on, the dispatcher kept every result of 250 KiB, and the healthy cell refused a reserved stream as `overloaded`.
- **Cause:** Nothing limited the reports that wait for a leader, and each cell counts the bytes that a host holds for all cells.
- **Fix:** Once a cell's lease has ended, its reports count for no other cell, and a host that holds 64 MiB of them drops further large outputs. An inventory sends those requests again. Failures and outputs of `at_most_once` stages are kept.
- **Rejected:** The same limit with a leader would repeat work whenever the log is briefly behind. Pausing that cell's items needs a queue for each cell in the scheduler.
- **Cost:** The dropped outputs are computed again, some more than once, so a new leader can repeat a stage although no host was lost.
  With 800 requests in two cells, a tester counted two runs for 124 and three for 11; before the fix each ran once. The cause of the third run is not known.
  A `fail_late` request that expires meanwhile keeps only the effects up to its last checkpoint, as in [SD5](SD5-postponed-request-drops-earlier-effects.md).
- **Tests:** `TestHostLimitsTheReportsForACellWithoutALeader`, `TestReportsForACellWithoutALeaderDoNotCountForOtherCells`.
