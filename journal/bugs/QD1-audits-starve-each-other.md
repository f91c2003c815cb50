# QD1: concurrent audits starve each other

- **Found by:** a developer who ran `integration/audit` under the race detector, four tests at a time on five cores.
- **How it showed:** three of the eight `TestPromisesHold...` runs waited 90 s in vain for their cluster to serve. No promise was reported broken.
  The nodes logged failed handshakes and an election every few seconds. `TestPromisesHoldWhileCellsAreAdded` had timed out like this before (QC2).
- **Cause:** `-parallel` counts a test with one request like an audit with 17 nodes and 100 sessions a second. The audits last longest, so all eight end up
  running together. Sessions accumulate while a cluster is down, and share the test's process (7 GB in that run) with the relays that carry every message between nodes.
  That the relays add to the delay is inferred from the logs, and was not measured.
- **Fix:** one audit runs for each ten cores, and at least one. Each keeps its traffic, faults, seeds, timeouts and rules.
- **Cost:** on 32 cores, three audits run at a time instead of eight.
- **Test:** the same command on the same cores.
