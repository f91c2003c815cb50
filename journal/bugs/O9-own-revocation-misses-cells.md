# O9: a token that revoked itself stayed valid in the other cells

**Found by.** The operator tester (`operator/own_revocation_misses_cells`).

**Symptom.** The command failed half way, and a gateway that started without cell 0 accepted the token.

**Cause.** Once cell 0 had logged the revocation, the token could not pass it on.

**Fix.** With several cells, a gateway refuses a chain that lacks the caller's token.

**Cost and limits.** Revoking an admin token needs another one.

**Test.** `TestTokenCannotRevokeItselfInOneOfSeveralCells`.
