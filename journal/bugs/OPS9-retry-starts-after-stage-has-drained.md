# OPS9: a retry started after its removed stage had drained

**Found by.** The operations tester.

**Symptom.** `config apply --wait` removed a stage during `requests retry --rate 0.5`. One retry was accepted after the command had returned, and never ended.

**Cause.** Only the gateway checked for a removed stage, before it waited for the rate and for admission.

**Fix.** The leader checks again when it accepts the retry. Its status has the chain and the count of requests from one instant, so the command sees every retry that was accepted under an earlier chain.

**Test.** `TestLeaderSkipsARetryWhoseStageWasRemovedAfterItsAdmission`.
