# T12: time that Python lost at an unreachable gateway restarted the deadline

**Found.** By the lateness tester. A request was accepted 5 s into a deadline of 1 s, and its webhook was on time.

**Cause.** HTTP could state an elapsed time only by marking a resend.

**Fix.** The header `Vireo-Elapsed-Ms`. Older gateways refuse an unknown query parameter, but ignore a header.

**Tests.** `TestWaitHeaderEndsAWaitWithTheDuplicateFlag`, `test_first_attempt_states_its_elapsed_time_and_a_wait_below_its_timeout`.
