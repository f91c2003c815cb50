# O8: --safe-to-stop counted a draining gateway

**Found by.** The operator tester (`operator/safe_to_stop_counts_draining_gateway`).

**Symptom.** It approved the last serving gateway.

**Cause.** The leader listed every connected gateway.

**Fix.** A gateway reports its drain with its demand, and the status omits it.

**Cost and limits.** `vireo status` no longer lists a draining gateway.

**Test.** `TestStatusOmitsADrainingGateway`.
