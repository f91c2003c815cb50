# LC1: an outcome that waits for a quorum lacks `completed_late`

**Found.** As a tester's lead, which a developer reproduced (`storage/delayed_commit_is_not_completed_late`): 3 of 3 outcomes committed 2 s after the deadline without the flag.

**Cause.** The flag is a part of the outcome's entry, so it is fixed at the proposal. A delivery's `late` is judged later, and is not affected.

**Why no fix is possible.** Take two executions in which a follower stores the outcome in time, and the leader then crashes. In one the leader got the
acknowledgement and delivered `completed_late: false`. In the other it did not, and the entry commits after the deadline. The survivors' disks are the same.
A later leader cannot amend the flag: it does not know whether its predecessor committed and delivered the entry, and all deliveries must be equal. Judging
in a second entry doubles the commits of every outcome, and that entry can wait for a quorum just as well.

Setting the flag on every outcome that a new leader inherits fails in the first execution, where a client already holds `false`. The script's case is no easier, although
its leader survives: during its isolation the followers may have elected a leader, committed the entry and delivered `false` in time. It hears the same silence.

**Now.** An exact limit in docs/guarantees.md, and the flag is defined by the leader's receipt of the result. `TestOutcomeWhoseCommitPassesItsDeadlineIsDeliveredLate` replaces the script.
