# LIM1: cells with a large configuration exhausted their memory when they elected leaders together

**Found by.** The tester of the limits.

**Symptom.** Eight cells with 10,000 streams went from 3.8 to 14 GB in 13 s, and did not serve again.

**Cause.** A leader repeated the whole chain every 25 ms until the host answered, and decoding the copies kept the host from answering.

**Fix.** Each version is sent once on a link. The repetition existed because a host drops the probes of a leader that it takes to be deposed; it now keeps the last chain of each link instead.

**Tests.** `TestHostThatDoesNotAnswerIsSentTheChainOnce`, `TestHostKeepsTheChainOfALeaderThatItFollowsOnlyLater`.
