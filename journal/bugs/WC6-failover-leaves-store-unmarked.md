# WC6: a failover just after `config apply` left a new store without its directory

**Found.** By the tester of the recovery fixes: the first upload went into an empty mount point, and was unreadable afterwards.

**Cause.** The leader's sweep created the directory up to 1 s later, and its successor did not know that the store was new.

**Fix.** `config apply` creates it. [VC6](VC6-first-upload-fills-mount-point.md) has the attempts and the cost.

**Test.** `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`.
