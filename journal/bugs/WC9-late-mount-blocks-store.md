# WC9: a store that is mounted after the first start refuses uploads

**Found.** By the tester of the recovery fixes.

**Cause.** The first leader creates the cluster's directory in the empty mount point, so the mounted store looks unmounted.

**Fix.** The refusal stays, since accepting would bring the loss of VC6 back. The error and the changelog say to create the subdirectory. [VC6](VC6-first-upload-fills-mount-point.md) has the attempts and the cost.

**Test.** `TestOnlyTheFirstLeaderCreatesTheClusterDirectory`.
