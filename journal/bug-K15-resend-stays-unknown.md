# K15: resends stayed `unknown` under overload

**Found.** By the admission tester. At 12 times the capacity, about half of 40 resends were in doubt for over 5 s.

**Cause.** A resend took the same backlog test as a new request, so each try had the flood's odds.

**Fix.** A resend may join a backlog twice as long.

**Cost.** Such a resend can be late, and can delay requests that were accepted before it.

**Remains.** A resend stays `unknown` while its stream is paused, at its `max_rate` or limited for lateness.

**Tests.** `TestResendJoinsALongerBacklogThanANewRequest`.
