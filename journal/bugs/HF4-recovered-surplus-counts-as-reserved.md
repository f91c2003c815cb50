# HF4: after a failover, a surplus backlog counted as reserved

Found by the core tester. After a crash of the leader and then of the dispatcher, over half of a reserved stream was refused behind 8,000 unreserved requests. 05b570c refused none.

- **Cause.** The tier was not logged, so a new leader sent every lost request again as reserved.
- **Fix.** `Accept.admission_kind` logs it. It needs no feature level: members store an accept's bytes unchanged, and only a leader reads the field. The script ends without refusals.
- **Cost.** Two bytes for each accept outside a reservation. Requests that an earlier release accepted still count as reserved.
- **Test.** `TestRecoveredRequestKeepsItsAdmissionKind`.
