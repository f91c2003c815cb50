# K5c: an on-time response was retransmitted after its deadline

**Found.** By the lateness tester, with packet loss: 3 s into 500 ms.

**Cause.** The kernel keeps sending what it has taken.

**Fix.** The gateway resets a connection whose on-time response is unsent at the deadline, or is unacknowledged then and 150 ms after its write. A
close waits for that decision. The client reads the outcome again, flagged.

**Rejected.** `TCP_USER_TIMEOUT`, which is checked only after a first retransmission. A reset at the deadline itself, which delayed acknowledgements
would trigger on healthy connections.

**Cost.** Such a response is lost instead of wrong, as is one that stays unacknowledged for 10 s.

**Remains.** A packet in flight, or in a proxy, cannot be recalled, and its sender sees the same acknowledgements whether it is delayed or they are.
The same holds for a fast retransmission within those 150 ms, and for a gateway that is paused or has exited.

**Tests.** `TestOnTimeResponseThatHasNotLeftAtItsDeadlineIsReset`, `TestAcknowledgedResponseKeepsItsConnection`,
`TestDistantClientGetsTimeToAcknowledge`.

**Failed attempt.** Adding only `--late-margin` to the 150 ms would have reset healthy distant clients. The kernel's measured round trip now counts.

**Expected failure.** `lateness/proxy_delays_response.py`. The tester's script with packet loss passes since the fix, so it did not show what remains.

**Now.** An exact limit, as [K5a](K5a-pause-follows-verdict.md). The tests above replace the script.
