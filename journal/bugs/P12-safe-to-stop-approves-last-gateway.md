# P12: --safe-to-stop approved the only gateway

**Found by.** The deployment tester (`deployment/safe_to_stop_approves_last_gateway`).

**Symptom.** It did so if a log node had the gateway's name.

**Cause.** The check ended at the first role that had the name.

**Fix.** It checks both.

**Cost and limits.** None.

**Test.** `TestLastGatewayIsNotSafeToStopIfALogNodeHasItsName`.
