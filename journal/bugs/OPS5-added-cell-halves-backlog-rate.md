# OPS5: adding a cell halved the rate of a backlog

- **Found by** the operations tester.
- **Symptom:** After `vireo cell add`, a backlog started 25 requests/s at `max_rate: 50`, and 456 of 2,000 were late.
- **Cause:** Each cell had an equal share of the rate, but the backlog stays in the cells that accepted it.
- **Fix:** A grant says whether its cell has a backlog, or else its recent starts. The gateways relay the sums, and the cells with a backlog divide what the others leave. Only a gateway that hears all cells counts (NVA4).
- **Tests:** `TestBacklogUsesTheMaxRateThatOtherCellsLeave`, `TestGatewayRelaysTheStartUsagesOfOtherCells`.
- **Cost:** A field in `Demand` and in `Grant`. When a second cell gets a backlog, the starts exceed `max_rate` by up to its equal share for one exchange, and at most 0.3 s.
- **Unchanged:** Each cell has an equal share of `max_backlog`, so an earlier cell can refuse while the total is below it.
