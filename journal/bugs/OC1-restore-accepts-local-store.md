# OC1: a restore for separate machines accepted the store `local`

**Found by** the tester of the operator's tools: restored results read as `result_lost`, and an accepted upload never ended.

**Cause.** `vireo init` and `config apply` refused that URL, and `vireo restore` did not. Each node then made a store of its own.

**Fix.** Both commands and the chart's installation, which had the same gap, share one check of the cluster file.

**Cost.** A file for `vireo up` that lists cells is refused too, as the tester of the fix noted (WC8). Addresses do not show where the nodes will run, so the error says to remove that key.

**Test.** `TestLocalStoreIsRefusedForSeparateMachines`.
