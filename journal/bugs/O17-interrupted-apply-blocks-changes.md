# O17: an interrupted change blocked every later one

**Found by.** The operator tester (`operator/interrupted_apply_blocks_revocation`).

**Symptom.** After the stage had scaled down, even `token revoke` failed with "add workers or lower reserved_rate".

**Cause.** The cells that only had to copy cell 0's chain repeated its check of the reservations.

**Fix.** `ApplyChainRequest.is_copy` omits the checks whose result varies with time. The feature level is still checked.

**Cost and limits.** A new field, which an older log node ignores.

**Test.** `TestCopyOfAChainNeedsNoWorkers`.
