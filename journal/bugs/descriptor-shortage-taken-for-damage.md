# A lack of file descriptors stopped a node as if a file were damaged

**Found.** By the core tester, in the code; reproduced with a file system that returns EMFILE.

**Cause.** Every error from the verification of a local snapshot failed the ledger. So did every error of the background scan.

**Fix.** EMFILE, ENFILE and ENOMEM fail only that transfer or pass. A node that cannot write its own state still stops.

**Test.** `TestLackOfFileDescriptorsIsNotTakenForDamage`.
