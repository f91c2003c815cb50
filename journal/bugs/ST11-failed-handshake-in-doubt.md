# ST11: a failed TLS handshake counted as a call in doubt

- **Found by:** the stages tester (`stages/failed_tls_handshake_is_in_doubt`).
- **Symptom:** A request ended as `effect_unknown`, although the service had received no call.
- **Cause:** Only an error of the TCP dial counted as proof that nothing was sent.
- **Fix:** Any failure before net/http has a connection leaves the item unstarted, the stage's timeout included. A handshake has 5 s.
- **Cost:** None.
- **Test:** `TestFailedHandshakeProvesThatNothingStarted`, `TestTimeoutOrServiceErrorAffectsOnlyItsOwnItem/timeout_before_the_start`.
