# NAE1: a leader takes the gap between two Demands for a pause

- **Found by** the developer of KN59's fixes, and confirmed by their tester in a unit test.
- **Symptom:** A cell that provides no tables gets a gateway's Demand every 60 ms. Its leader then counts no outcome for its quotas and corrections.
  The platform's quota is each cell's own, so it limits only the keys of the cell that provides the tables. If another cell takes that role, it starts without stage quotas and corrections.
- **Cause:** `advanceQueues` tests for a pause before it reads the new load, so `completedAt` is one gap old. That exceeds `loadLag` by 15 ms, which counts as a pause once a stage finishes
  over about 670 batches a second. Several gateways shorten the gap, unless their Demands arrive together.
- **Size:** In the simulator, with four cells, one gateway and a saturated dispatcher, a stream of 2 s had 1,523 late requests, against 20 with the test after the load.
  A tight stream gained only about 1%, and at a lower cost of the platform it had more late requests. Real runs with two cells started no quota at that batch rate, and so showed no difference.
- **Fix:** The test allows for the gap since the last load, up to `MaxDemandInterval`. Testing after `observeLoad` instead would have hidden a pause of the leader itself.
- **Cost:** Such a cell notices a pause up to 40 ms later.
- **Test:** `TestLeaderWithInfrequentDemandsCountsItsMisses`.
