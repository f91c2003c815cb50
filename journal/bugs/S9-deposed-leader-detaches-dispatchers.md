# S9: a resumed old leader detached dispatchers

**Found by.** The storage tester (`storage/deposed_leader_detaches_dispatchers`).

**Symptom.** Up to 11 of 12 dispatchers lost their link to the leader, in 4 of 19 clusters.

**Cause.** A dispatcher adopted the member list of any node that claimed to lead.

**Fix.** Gateways and dispatchers share `transport.MemberSet`, in which only the leader of the highest term removes an address.

**Cost and limits.** None.

**Test.** `TestOnlyTheNewestLeaderRemovesAnAddress`.
