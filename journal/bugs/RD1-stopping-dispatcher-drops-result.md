# RD1: a stopping dispatcher dropped an `at_most_once` result after 2 s without a leader

- **Found by:** a developer, from a lead.
- **Symptom:** A dispatcher got SIGTERM, and its batch ended while the log nodes were down. It exited after 2 s, and the request ended as `effect_unknown`.
- **Wrong guess:** A pause of the log nodes does not show it, because their sockets keep the report.
- **Cause:** `IsDrained` ignored the reports for a cell whose lease had ended.
- **Fix:** A host that has requested any intent waits for the whole `drainTimeout` of 15 s.
- **Cost:** Such a host takes up to 15 s to stop if it has unacknowledged reports and no leader, as when a whole cell stops under load.
- **A longer outage** still lost the result, since a dispatcher has no disk. [The worker now keeps it](../intent-owners.md).
- **Test:** `TestStoppingHostKeepsAnAtMostOnceResultThroughAStallOfTheLeader`.
