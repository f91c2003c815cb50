# WC8: `vireo restore` refuses a file of `vireo up` that lists cells

**Found.** By the tester of the recovery fixes, with the store `local`. 05b570c restored it, and then lost the results.

**Cause.** Addresses do not show whether the nodes will run on one machine.

**Fix.** The refusal stays. The error and the changelog say to remove `cells`. [OC1](OC1-restore-accepts-local-store.md) has the attempts and the cost.

**Test.** `TestLocalStoreIsRefusedForSeparateMachines`.
