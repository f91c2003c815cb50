# O2: after a recovery, running gateways ignored revocations

**Found by.** The operator tester (`operator/recover_ignores_revocation`).

**Symptom.** A revoked token took a backup, and a new one got 401.

**Cause.** A gateway installed only a chain above the highest version that it had seen, and a forced recovery lowers the version.

**Fix.** It keeps each cell's current chain, and obeys the newest of those.

**Cost and limits.** A change that only the lost entries held is undone in running gateways too.

**Test.** `TestRevocationAppliesAfterTheChainVersionHasFallen`.
