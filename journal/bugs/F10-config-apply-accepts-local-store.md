# F10: `config apply` accepted `url: local` outside `vireo up`

- **Found by:** the connectors and operator testers (`connectors/config_apply_accepts_local_store`).
- **Symptom:** Each machine used a directory of its own, every upload failed, and the URL could not be corrected.
- **Cause:** Only `vireo init` checked it. The leader's check of a new store created the directory.
- **Fix:** That check requires the directory that `vireo up` creates. A cluster that has the value already is not affected.
- **Cost:** None.
- **Test:** `TestLocalStoreIsAddedOnlyToALocalCluster`.
