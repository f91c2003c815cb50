# BK1: admission did not charge the setups that batch_by adds

- **Symptom.** A stream whose requests all differed in a `batch_by` option had half of them accepted and late.
- **Causes.** Admission divided a stage's setup by the batch size that the deadline allows. And only the dispatcher knew that a reservation covers [32 keys](../options.md),
  so the gateway tested the other requests against the empty reserved backlog.
- **Fix.** The gateway computes the key too. A request beyond the 32 keys is surplus there. One that is not reserved pays a whole setup, unless another has paid for its key within a quarter of the deadline.
  At such a stage, queued requests count with the mean setup of their own class and tier. 707 of 1,600 are now on time, and none late.
- **Tests.** `TestRequestsThatCannotShareABatchAreChargedWholeSetups`, `TestRequestWhoseKeyTheReservationDoesNotCoverIsAdmittedAsSurplus`.
- **Cost.** A key and a map lookup for each request on a route with `batch_by`. Each gateway charges a key's setup by itself. `vireo plan` still has no options.
- **Failed attempt.** Charging reserved requests too made FG5's stream with 30 values punctual (1 late instead of 276), but its reserved neighbour fell from 320 to 66 on time of 350. So FG5 stays open.
