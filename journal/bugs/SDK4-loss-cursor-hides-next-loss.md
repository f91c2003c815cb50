# SDK4: the cursor of a 410 hid the next loss

**Found by** the tester of the clients and connectors. Ten outcomes that expired after a 410 were skipped with status 200.

**Cause.** That cursor had a flag that skipped any expired range. So had the cursor of `cursor_diverged`, and a first cursor for a cell that had not answered.

**Fix.** No cursor has the flag, and a stored one ignores it. One 410 names the losses of all cells.

The oldest records of a busy feed expire every 256th of the retention, so a reader that takes longer to repeat its call would now only get 410s. From the second 410 in a row, the cursor therefore permits one page, if a record that existed at that 410 remains. The loss stays in the cursors of that page, and the next call reports it.

**Cost.** A lagging reader gets more 410s, and one can follow the page that it concerns. The cursor has new fields.

**Test.** `TestCursorOfALossReportsTheNextLoss`, `TestSlowReaderOfAnExpiringFeedGetsAPageAndEveryLoss`.
