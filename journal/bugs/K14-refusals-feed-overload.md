# K14: refusals fed the overload

Found by the admission tester, with closed-loop clients. 85% of their attempts were refused 30 s after one burst, and an idle pool refused 400 of 600 requests that fitted.

- **Cause.** The margin of an overload causes refusals, which sustained it. It also lasted for 30 slacks at an idle stage.
- **Fix.** After three slacks, refusals sustain it only while outcomes use over half of their time, and it decays quickly at an idle stage. This is partial: the idle pool now refuses nothing, but the closed-loop script still fails, with 89% refused. It passed while an outcome was slow from 70% of its time, before the limits of K11. With those, that threshold loses the proportions between floods.
- **Failed attempts.** Sustaining it only by late outcomes lost the proportions between floods, and made a wrong model late in cycles. Old late requests and short stalls restored all of it, until its rise was limited. Requiring 10% of slow outcomes cost `varied-55` its isolation.
- **Cost.** None measured.
- **Tests.** `overload_test.go`.

## The closed loop (AB1)

The tester of those fixes showed that the loop stayed refused, with accepted requests up to 9 s late. Its unit test had been lowered to 800 clients, and has 1,000 again.

- **Cause.** A surplus request was deferred by 16 times its stream's backlog. While that shrank, new requests overtook accepted ones, whose slow outcomes sustained the margin.
- **Fix.** A stream's deferral falls by at most half of the time that passes. An outcome is slow from 60% of its time. Ranks keep the proportions between floods once the margin has ended. The script passes.
- **Failed attempts.** A deferral that falls as fast as time passes gives all requests one place in the order, and 8% were still late. With outcomes slow from 70%, `varied-55` had 1.3% late.
- **Cost.** The loop is still refused for about eight deadlines after the burst, and for good if it needs over 60% of its deadline.
- **Tests.** `TestDeferralKeepsTheOrderOfAStreamWhoseBacklogShrinks`, `TestClosedLoopThatFitsStopsBeingRefusedAfterABurst`.

## Loops that need over 60% of their deadline

- **Tried, not kept.** An outcome was slow from its class's usable share less 10 points, instead of from 60%. Loops then recovered up to 75% of a 2 s deadline and 80% of 5 s, with no gain at 1 s. About 50 new generated workloads had the same six `on-time` failures. Two real floods with exponential costs had 19 requests late instead of 12, of 4,900, which is within their noise.
- **Why not.** Admission cannot tell such a loop from a flood, so every flood would queue that much longer. AC6 shows that the model's errors can exceed what the usable share leaves, and accepted requests come first.
- **Test.** `k14_closed_loop_stays_refused.py`, an expected failure.
