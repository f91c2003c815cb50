# RD2: waiting payloads blocked other streams without a reservation

- **Found by:** a developer, from a lead. Release 05b570c shows it too.
- **Symptom:** 48 payloads of 256 KiB waited at a stage without workers. A stream on another route had 20 of 20 such payloads refused as `overloaded`, and none with a reservation.
- **Cause:** The payload window protects the links, but counts every unfinished payload from 16 KiB up, wherever it waits. It starts at 12 MiB, and only outcomes enlarge it.
- **Fix:** While the links are not congested, each route may hold an even share of the window, whatever the others hold (`Grant.route_large_payload_bytes`). An earlier gateway ignores that field.
- **Rejected:** Omitting the streams whose route lacks workers would miss a stage that hangs. The reserved limit of 512 MiB for all streams would let a flood fill
  the links before an outcome reports congestion. A window for each stage would not help routes that share their first stage.
- **Cost:** With several routes, up to twice the window can be unfinished until outcomes report congestion.
- **Test:** `TestWaitingPayloadsLeaveAnotherRouteItsShareOfTheWindow`.
