# NVA4: cut-off gateways let a backlog exceed max_rate

- **Found by** the tester of the fixes to admission and machines.
- **Symptom:** With two gateways, each cut off from another cell with a backlog, 35 to 40 requests started per second at `max_rate: 30`.
- **Cause:** OPS5's fix charged an unheard cell an equal share, but that cell borrowed more through the other gateway.
- **Fix:** A cell borrows only through a gateway that hears all cells.
- **Test:** `TestBacklogBorrowsNoRateThroughAGatewayThatMissesACell`.
- **Cost:** While no gateway hears all cells, as when one is down, a backlog has only its cell's equal share.
