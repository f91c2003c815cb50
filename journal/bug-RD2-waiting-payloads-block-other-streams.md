# RD2: waiting payloads block other streams without a reservation (open)

- **Found by:** a developer, from a lead. Release 05b570c shows it too.
- **Symptom:** 48 payloads of 256 KiB waited at a stage without workers. A stream on another route had 20 of 20 such payloads refused as `overloaded`, and none with a reservation.
- **Cause:** The payload window protects the links, but counts every unfinished payload from 16 KiB up, wherever it waits. It starts at 12 MiB, and only outcomes enlarge it.
- **Options, none built:** Omitting the streams whose route lacks workers would miss a stage that hangs. The reserved limit of 512 MiB for all streams would let a flood fill
  the links before an outcome reports congestion. A window for each route needs new fields in the grant.
- **Remedy:** Give the stream a `reserved_rate`, or cancel the waiting requests.
- **Test:** `waiting_payloads_block_other_streams.py`, an expected failure.
