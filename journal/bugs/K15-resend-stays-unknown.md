# K15: resends stayed `unknown` under overload

**Found.** By the admission tester. At 12 times the capacity, about half of 40 resends were in doubt for over 5 s.

**Cause.** A resend took the same backlog test as a new request, so each try had the flood's odds.

**Fix.** A resend may join a backlog twice as long. Under the limit of K10, resends have their own bucket, so a late stream can get twice that rate.

**Cost.** Such a resend can be late, and can delay requests that were accepted before it.

**Remains.** A resend stays `unknown` while its stream is paused or at its `max_rate`, or while its resends alone exceed that limit.

**Tests.** `TestResendJoinsALongerBacklogThanANewRequest`, `TestNewRequestsDoNotUseUpTheLatenessLimitOfResends`.
