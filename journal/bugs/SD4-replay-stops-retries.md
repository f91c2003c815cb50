# SD4: a replay beside the sink could stop the retries of parked webhooks

- **Found** as a lead, which a developer confirmed with a test.
- **Symptom:** A parked outcome got no further attempt until another one was parked or the sink restarted.
- **Cause:** A replay that delivers one message moves the failed ones before it to the end of the queue. A pass of the sink that had begun just before found its own
  offsets gone, and ended without a failure, after which no pass follows.
- **Fix:** A pass that finds offsets gone counts as failed.
- **Cost:** At most one pass without work.
- **Test:** `TestMessageThatAnotherReplayMovesIsStillRetried`.
