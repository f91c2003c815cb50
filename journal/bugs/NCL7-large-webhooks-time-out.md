# NCL7: large webhooks that shared a link timed out together

**Found by.** The tester of clients and connectors.

**Symptom.** Of six results of 10 MB over 24 Mbit/s, five were parked, and failed in every retry.

**Cause.** The timeout covered the whole attempt, whatever its progress.

**Fix.** It restarts whenever bytes of the body leave the socket's send buffer.

**Test.** `TestTimeoutLimitsOnlyTheTimeWithoutProgress`, and `concurrent_large_webhooks_never_arrive.py`.

**Cost and limits.** One goroutine for each attempt. A silent receiver is noticed up to an eighth of the timeout later. What a proxy has buffered must still reach the receiver within the timeout.
