# P7: `vireo profile` sent the cluster's handler token to a remote service

- **Found by:** the deployment tester (`deployment/profile_sends_handler_token_to_remote_service`).
- **Symptom:** With `VIREO_HANDLER_TOKEN_FILE` as in the systemd units, a service outside loopback received the token.
- **Cause:** The guard compared the file with the one in `--cluster-dir`, which `vireo profile` does not have.
- **Fix:** A `handler.token` beside a `node.pem` is the cluster's too.
- **Cost:** None.
- **Test:** `TestTokenFileIsChosenByFlagThenVariableThenHome`.
