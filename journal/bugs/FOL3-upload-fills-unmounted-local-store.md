# FOL3: one upload made an unmounted local store count as lost

**Found by.** The tester who followed the leads of other reports.

**Symptom.** 10 of 10 accepted requests failed as `attempts_exhausted`, although their objects were intact.

**Cause.** A process that had not yet seen the cluster's subdirectory created it, and that was the only sign of a present store.

**Fix.** The file `objects.CLUSTER_ID`, beside the store, records that the subdirectory has existed. It also keeps a restored cluster from falling back to the outer directory.

**Tests.** `TestUnmountedLocalStoreIsNeitherFilledNorTakenForLost`.

**Rejected.** Creating the subdirectory at the cell's first term, as for `file://`, would refuse the uploads of every existing cluster that has had none. An upgraded cluster gets its marker when a node first sees the store.
