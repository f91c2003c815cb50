# RA1: a backup from a deposed leader lacked confirmed requests

**Found by.** A review of the code, and then reproduced with separate processes.

**Symptom.** The leader was paused, and resumed behind a partition with one gateway. A backup through that gateway exited with 0, and after its restore 10
of 10 earlier results were `not_found`.

**Cause.** The gateway took the commit index of any member that claimed to lead.

**Fix.** `GetMemberStatesRequest.confirm_leadership` makes a leader pass a read barrier first. That also covers a new leader whose commit index still lags.

**Cost and limits.** A backup waits while the leader needs over 1 s for a barrier. A log node or gateway of an earlier release omits the barrier.

**Test.** `TestLeaderWithoutAQuorumIsNotConfirmed`.
