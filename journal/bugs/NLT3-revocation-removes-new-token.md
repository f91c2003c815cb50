# NLT3: a waiting revocation removes a new token with the same name

- **Found by** the tester of [NDH1's fix](NDH1-hold-succeeds-without-holding.md), which caused it.
- **Symptom:** While a cell has no leader, `vireo token revoke NAME` takes effect and waits, and `vireo token create NAME` waits too. Both exit with 0 once the cell returns.
  In 5 of 10 runs on real processes, the new token did not exist. With another name, or before that fix, it existed in 6 of 6.
- **Cause:** `UpdateAvailableCells` applied its edit again to the merged chain, and `RevokeToken` selects by name.
- **Fix:** It only checks that the merged chain lacks the revoked digest, and fails otherwise.
- **Test:** `TestWaitingRevocationKeepsALaterTokenWithItsName`.
- **Cost:** None.
