# SB3: a stage that moved to the front was sent the payloads of accepted requests

- **Found by:** a tester of the stage fixes.
- **Symptom:** After [redact, translate] became [translate, redact], accepted requests succeeded with a translation of their unredacted
  text.
- **Cause:** The default of `send` at the file's first stage was `payload`, which a worker could not tell from a user's choice.
- **Fix:** That default is `auto`, which follows each request's own route.
- **Rejected:** `input` as the default everywhere. Behind the dispatcher of an earlier build, a first stage would be sent empty bodies.
- **Cost:** A third value of `send`. A worker that is started by hand with `--send payload` keeps sending the payload.
- **Test:** `TestStageThatMovesToTheFrontIsSentTheOutputsOfAcceptedRequests`.
