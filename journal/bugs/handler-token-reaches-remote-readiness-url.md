# The chart's workers sent the handler token to a remote `--ready-url`

- **Found by:** a lead of the testers, reproduced by the test below.
- **Symptom:** With a service in the pod and a `--ready-url` on another host, that host received the token that opens every stage.
- **Cause:** The chart passes `--handler-token-file` for a local service, and the worker added that token to every call.
- **Fix:** The token of a service on loopback goes to loopback URLs only. Such a service now also gets its default token if the readiness
  URL is remote.
- **Cost:** None.
- **Test:** `TestTokenOfALocalServiceIsNotSentToARemoteReadinessURL`.
