# AB4: a neighbour at a rarely visited stage voided a reservation

Found by the tester of the admission fixes. 27% of a reserved stream were refused for a stage that 3% of it reached.

- **Cause.** The fix of A3 tested every request there, and the neighbour's long batches counted as a wait.
- **Fix.** A request inside its reserved bucket is not tested at a stage that it reaches with under 10%, unless its reservation has shrunk. The script has 0 or 1 refusals, and that of A3 still passes.
- **Cost.** The few requests that reach the stage can be late behind a running batch: 19 to 34 of 1,200, instead of 12.
- **Tests.** `TestStallOfARarelyVisitedStageRefusesNoReservedRequest`.
