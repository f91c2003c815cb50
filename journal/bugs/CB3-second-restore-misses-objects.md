# CB3: a second restore without objects misses the copies of the first

**Found by** the clients and connectors tester, and as OB4 by the tester of the operator's tools: 5 of 5 results lost, with every object in the store.

**Cause.** A read tried this cluster's copy and the original name, but not the copy that an earlier restore had made.

**Fix.** It then lists the restore IDs in the store, and tries each one's copy. A list of IDs in the chain would be a new field that earlier builds refuse.

**Cost.** One listing for each read of such an object.

**Test.** `TestSecondRestoreFindsTheCopiesOfTheFirst`.
