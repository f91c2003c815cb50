# K23: --safe-to-stop counted a member that was stopping

**Found by.** The tester of known issues (`known/safe_to_stop_counts_stopping_member`).

**Symptom.** It approved a second node, and the cell was down once both had exited.

**Cause.** A member votes until it has drained.

**Fix.** Its greeting says that it is stopping, and the leader asks every member before it approves.

**Cost and limits.** Up to 1 s more if a member is silent. Two approvals before either signal are not excluded.

**Test.** `TestStoppingMemberIsNotCountedForAQuorum`.
