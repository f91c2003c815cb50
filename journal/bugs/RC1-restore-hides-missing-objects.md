# RC1: a restore said nothing about objects that its backup lacks

**Found** as a lead of the tester of the operator's tools: the first sign was `result_lost` in the restored cluster.

**Cause.** Only `vireo backup` reported `lost_objects`, and nothing reported a backup without objects.

**Fix.** `vireo restore` and the chart's job print the number of lost objects, or that the backup has none although the cluster has a store. The exit status stays 0.
Counting the references instead would read every record of the backup once more.

**Cost.** None.

**Test.** `TestRestoreReportsTheObjectsThatTheBackupLacks`.
