# Q4: the audit and the history checker accepted failures without a cause

**Found.** By reading the checks, which had passed on 05b570c while H1, H2 and others existed.

**Cause.** Both took `attempts_exhausted` and `effect_unknown` for possible at any time. The audit judged `late` by the stages' clocks alone, allowed `deadline_exceeded`
after half of a 100 ms deadline, and never idled or changed a retention.

**Fix.** A failure needs evidence for each attempt: the document's own failures, a poison document in an `at_most_once` batch, recorded faults beyond the first, or time for
a timeout. `deadline_exceeded` needs the whole deadline, now also in the 10 s stream. The audit dates each HTTP exchange by the kernel's timestamps (rule *late at receipt*),
and sends marked resends after the retention (rule *resend*). The checker believes the SDK's time of its verdict only back to the accept.

**Limits.** No record shows a stall of the machine, so an `at_most_once` request that was open for 1 s may fail without a recorded fault. A request counts as open until a client
has its outcome. Two deliveries of a run may pass their deadline between the verdict and the write, [if their execution ended in time](../test-strictness.md#the-audits-two-unflagged-deliveries). The upgrade audit exempts earlier releases from the new rules.

**Tests.** `TestPromisesHoldThroughRestartsIdlePeriodsAndRetentionChanges`, which on 05b570c reports H1 three times and H2 nine times. `TestFailureNeedsACause`, two
corruptions in `checkRulesCanFail`, and five in `TestEachCorruptionBreaksExactlyItsRule`.
A gateway that was built to sleep for 80 ms after its verdict gave 50 deliveries that break *late at receipt*. A first run of that build, on cores that it shared
with other tests, passed: the rule needs requests that the cluster finishes inside 100 ms.
