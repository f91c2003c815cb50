# VC7: a rollback missed the objects of a directory that 05b570c had restored

**Found by** the tester of the fix of RB5: after a permitted rollback, a large result read as `result_lost`.

**Cause.** That fix created `objects/` inside a restored directory unless a store existed beside it. 05b570c creates that one only at its first start, and looks nowhere else.

**Fix.** `vireo up` creates nothing in a restored directory. A restore by this release has done so already, with the feature level.

**Cost.** To add the store `local` to a directory that 05b570c restored, its operator creates `objects/` first. The error names it.

**Test.** `TestStartDoesNotMoveTheLocalStoreOfARestoredDirectory`.
