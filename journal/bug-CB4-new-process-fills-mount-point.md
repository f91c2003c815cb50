# CB4: a process that has not used the store fills an empty mount point

**Found by** the clients and connectors tester; and for restored requests, as OB6, by the tester of the operator's tools.

**Cause.** After F11's fix, any process that had not seen the subdirectory `CLUSTER_ID` created it at its first write, or took its absence for an empty store.

**Fix.** In a `file://` store its absence is always an outage. Only `config apply`, a restore and the first sweep of cell 0 create it. That sweep commits `MinUploadIndex` 1, so no later
leader creates it again, and no format changes.

**Cost.** After `restore --without-objects` into a new directory, the operator creates the subdirectory. A store that 05b570c never wrote to takes uploads only once the leader of cell 0 is upgraded.

**Test.** `TestProcessThatStartsDuringAnOutageWritesNothingToTheMountPoint` and `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`.
