# NAE3: during recurring slowdowns, a flood gets more of a reserved stream refused

- **Found by** the tester of the speed changes. A second tester confirmed the commit in the simulator.
- **Symptom:** A stage is four times slower for 0.4 s of every second, and a loose stream sends four times its reservation. A reserved stream with a deadline of 600 ms
  then has 34 to 51% on time in real runs, against 41 to 60% before. Nearly all of the rest is refused.
- **Cause:** Commit 0dc8612a counts no miss and no reserved refusal for a quota during a sudden fall of a stage's throughput, or for 0.3 s afterwards.
  Here that covers most of each second, so the quota probably limits the flood too little. Its level was not traced.
- **Why 0dc8612a stays:** [The bug that it fixed](KN59-stalls-start-a-quota.md) hit the main workload, `reference`, and got a third of all requests refused while nothing was late.
  This one needs a stage that already misses many of its reservations without the flood.
- **Fix:** At a stage that is offered more work than it has workers, those misses and refusals count for the quota of the surplus tier. They still shrink no reservation or burst.
- **Failed attempt:** Without that condition, `TestRepeatedPartialStallsStartNoQuota` failed.
- **Cost:** After stalls during a flood, a quota can refuse surplus for up to 8 s.
- **Test:** `TestFloodDuringRecurringSlowdownsLeavesAReservedStreamItsShare` requires 45%. The parent of 0dc8612a has 50%, 0dc8612a has 34%, and the fix 37 to 52%, by chance of timing. With [NSF1's fix](NSF1-slowdown-inflates-one-streams-cost.md) it has 54%.

The reserved stream's share on time in the simulator, over six seeds:

| commit | with the flood | without it |
| --- | --- | --- |
| the parent of 0dc8612a | 47 to 59%, mean 54% | 46 to 86%, mean 65% |
| 0dc8612a | 34 to 47%, mean 42% | 39 to 86%, mean 59% |
