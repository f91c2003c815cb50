# NOT6: a command of the last release undid a revocation or a hold

**Found by.** The operator tester.

**Symptom.** After partial changes on both sides of two outages, the `config apply` of 2752578e failed, but a revoked token worked again, or a hold had ended.

**Cause.** That command first copies one cell's chain over the others without merging. A copy was exempt from the check of the caller's feature level.

**Fix.** A leader refuses an older caller's copy if its own chain or the copy has a partial change.

**Tests.** `TestOlderCommandCopiesNoChainWithOrOverAPartialChange`.
