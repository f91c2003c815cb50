# DSH10: the tables dropped a partition that was down

**Found by.** The dashboard tester.

**Symptom.** Its row, its log nodes, its missing nodes and all backlogs vanished.

**Cause.** The tables were built only from the leaders that answered.

**Fix.** A gateway keeps each cell's last status. Its nodes are shown as `unknown` unless they were missing or are log nodes that answer, and its backlogs as "cell down".

**Tests.** "1,000 machines" and "held and overdue backlog" of `TestDashboardInABrowser`.

A gateway whose dashboard nobody opened before the outage has no such status, and shows only the alerts for that cell.
