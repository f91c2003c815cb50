# P16: an alert merges clusters

**Found by** the deployment tester, with `deployment/reservation_alert_merges_clusters`: 0 of 2 alerts named their cluster.

**Cause.** Its rule grouped by `stage` alone. No other rule does.

**Fix.** It keeps the four labels of a cluster.

**Test.** `integration/monitoring/testdata/alerts_test.yml`.
