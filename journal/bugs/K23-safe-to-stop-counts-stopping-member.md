# K23: --safe-to-stop counted a member that was stopping

**Found by.** The tester of known issues (`known/safe_to_stop_counts_stopping_member`).

**Symptom.** It approved a second node, and the cell was down once both had exited.

**Cause.** A member votes until it has drained.

**Fix.** Its greeting says that it is stopping, and the leader asks every member before it approves.

**Cost and limits.** Up to 1 s more if a member is silent. Two approvals before either signal are not excluded.

**Test.** `TestStoppingMemberIsNotCountedForAQuorum`.

**Why that stays open.** `operator/two_safe_to_stop_checks_approve` shows it. The check is a query, and both answers are true when given.

- If an approval reserved the stop, a script that asks about every node, as the released command allows, would get false refusals. A reservation must also expire, after which the race returns.
- If a node that gets SIGTERM waited for a quorum without itself, stopping a whole cell would hang.
