# FG1: `vireo explain --key` said that an expired request had not waited (fixed)

- **Symptom.** A `fail_late` request that spent its whole deadline in one queue had "waited 0s in queues", had failed "not provably within" its deadline, and the text blamed the network and commits.
  A cancelled request, or one that had used its attempts, showed partial times as its total.
- **Cause.** A dispatcher recorded only the attempts for the stage at which it failed a request.
- **Fix.** It records the queue time of a `deadline_exceeded` request, which `stages` then shows too. For the other failures the text says where the times end.
- **Tests.** `TestExplanationOfAnExpiredRequestNamesItsLastQueue`, `TestExplanationSaysWhichTimesAFailureLacks`.
