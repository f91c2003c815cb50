# UD3: resends with little time left got a reserved stream refused

**Found.** By the tester of AE2's fix, in 5 of 11 runs after a gateway froze.

**Cause.** The fix of HD1 exempted every request that had used half of its deadline from the lateness limit, and that of AE2 only overdue ones. The leader could not tell a resend from a slow upload.

**Fix.** `Submission.is_resend` says so. A gateway of an earlier build omits it.

**Test.** `TestLateResendsLimitNoStream`.
