# WRK19: batches continued on a saturated machine while the later stage's workers idled

- **Found by** the workers tester.
- **Symptom:** A machine of six slots hosted `a` and `b`, beside a worker of six slots for `b`. 241 of 900 reserved requests were refused, and that worker got no item.
- **Cause:** A span needed only half of its first stage's slots. It bypassed the later stage's queue, from which alone that stage's other workers get requests.
- **Fix:** No span enters a stage if that would leave more of its slots without requests than a tenth of the span's. Those are the slots that host no earlier stage, less as many as the previous stage has without this one.
- **Rejected, without a trial:** Following the load. The fleet's shape does not oscillate, and a burst would find the span still in place.
- **Test:** `TestSpanLeavesNoWorkersOfALaterStageWithoutRequests`.
- **Cost:** Such a fleet has one more trip to a queue, also at light load. The rule counts slots and not work, so with separate workers for both stages, some of the cheaper stage's can still idle.
