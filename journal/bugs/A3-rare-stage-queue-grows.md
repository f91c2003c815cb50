# A3: the queue of a rare stage grew

Found by the admission tester. It held 40 s of work after 30 s.

- **Cause.** Stages that under 10% of requests visit were not tested.
- **Fix.** Every stage is tested, with a smaller weight below 2%. The queue holds under 1 s.
- **Cost.** Requests that would have skipped the stage are refused too.
- **Tests.** `TestBacklogOfARarelyVisitedStageCausesRefusals`.
