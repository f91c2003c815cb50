# CB4: a process that has not used the store fills an empty mount point

**Found by** the clients and connectors tester; and for restored requests, as OB6, by the tester of the operator's tools.

**Cause.** After F11's fix, any process that had not seen the subdirectory `CLUSTER_ID` created it at its first write, or took its absence for an empty store.

**Fix.** A leader logs that the directory exists and tells every gateway and worker; see RB4. A read of any reference requires it too.
The first attempt let only the leader create it, which caused RB4 and RB6.

**Cost.** After `restore --without-objects` into a new directory, the operator creates the subdirectory.

**Test.** `TestProcessThatStartsDuringAnOutageWritesNothingToTheMountPoint` and `TestClusterThatRestartsWithoutItsMountWritesNothingToTheMountPoint`.
