# QC1: a stopped local cluster could not be started again

- **Found by:** a CI run with the race detector (the ports), and a developer who read the same path (the lock).
- **Symptom:** "the address of log-0-1 is in use: listen udp", in tests that stop a cluster and start it again.
- **Cause:** `Stop` releases a cluster's ports, but the addresses of its log nodes are part of its data. Any cluster that started in
  between could draw one of them. `Stop` also released the directory's lock only by closing it, so a child that another goroutine
  had just forked held the lock until its `exec`.
- **Fix:** `PinAddress` holds a second UDP port, which makes `ReserveAny` skip the address in every process but lets its owner take it again.
  The test harnesses pin every node's addresses until the test ends. `Stop` unlocks the directory explicitly. Three copies of a test helper
  that closed an ephemeral port and reused its number now reserve a port.
- **Rejected:** Passing the test's own `PortSet` to `Start` does not reach a `vireo up` process. Skipping ports in `TIME_WAIT` could use up the 6,000 ports.
- **Cost:** One more `bind` for each chosen port. Outside tests nothing pins a port, so another program can still take one of a stopped `vireo up`, which names it.
- **Tests:** `TestPinnedPortOfAStoppedClusterIsFreeOnlyForItsRestart`, `TestStopUnlocksTheDirectoryWhileAForkHoldsItsDescriptor`.
