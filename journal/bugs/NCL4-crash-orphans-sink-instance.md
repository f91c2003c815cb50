# NCL4: a crash of PostgreSQL orphaned a sink instance

- **Found by** the tester of clients and connectors.
- **Symptom:** With two sinks behind different poolers, the effect feed stopped expiring after a crash of the server.
- **Cause:** A crash changes the ID of an instance, which keeps only the address of its last report. If the other route reported first, the server became a second instance, and later reports matched that one by its ID.
- **Fix:** A report of a known process also removes an earlier process at its address. The result no longer depends on which route reports first.
- **Test:** Four cases of `TestSinkOffsetFollowsItsSlowestInstance` replace the script.
- **Limits:** `vireo status` shows the old instance until the other sink has reported. If that sink never returns, the crash counts as one with a new address.
