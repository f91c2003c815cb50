# UC2: `config apply --dry-run` created the cluster's directory

**Found by** the tester of the fix of WC6: a dry run before the mount marked the mount point as the store, and a later unmount failed requests.

**Cause.** I had put the creation into the check of a new store, which precedes the test for a dry run.

**Fix.** The directory is created after the change has committed.

**Tests.** `TestCheckOfANewStoreWritesNothing`, `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`.
