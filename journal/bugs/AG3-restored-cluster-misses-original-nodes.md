# AG3: a restored cluster names the original's nodes as missing

- **Found by:** the independent check of the node list, on a cluster.
- **How it showed:** a backup of a cluster with three dispatchers was restored without any. `vireo status` listed all three as missing, with no end.
- **Cause:** the list is part of the ledger, and so of a backup.
- **Fix:** the entry that changes the chain's restore ID drops the list. Earlier releases logged no list, so their entries apply as before. A forced recovery keeps it, since its gateways stay.
- **Test:** `TestRestoredClusterExpectsNoNodeOfTheOriginal`.
