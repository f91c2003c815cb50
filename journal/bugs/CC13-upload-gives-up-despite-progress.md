# CC13: a long Go upload ended as `unknown` at its second interruption

**Found.** By the clients tester, with two pauses of a gateway 35 s apart. Downloads had the same mistake.

**Cause.** `ResendTimeout` counted from the first failure, and so included the whole second attempt.

**Fix.** The time up to an interrupted transfer's last progress does not count, for five such attempts per call.

**Rejected.** A reset at any progress: a transfer that a proxy always interrupts would never end.

**Cost.** Such a transfer is tried up to five times more.

**Test.** `TestProgressOfATransferDoesNotCountTowardTheResendTimeout`.
