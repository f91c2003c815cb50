# CD8: a client's close restarted the deadline of its unread request

- **Found by:** the clients tester (`closed_connection_restarts_deadline`).
- **Symptom:** A gateway stalled for 250 ms, and an HTTP client with a deadline of 150 ms closed at 225 ms. 11 of 12 webhooks had `late: false` after 260 ms.
- **Cause:** The gateway took the kernel's timestamp as exact if one data segment had arrived. Linux merges a FIN into the unread data, with its own timestamp, and does not count it.
- **Fix:** The timestamp is exact only on an established connection. Otherwise the request counts from the last poll that found the socket empty, like one of several segments.
  No other code relies on these timestamps.
- **Second fix:** Admission, `fail_late` and `completed_late` still counted from the FIN. The earlier bound would fail requests early, so the gateway declines
  a closed connection's submission if the bounds differ by more than 100 ms and 1% of the deadline.
- **Cost:** A client that half-closes at once loses up to 5 ms of its deadline. One that closes without reading the answer does not learn of that refusal.
- **Tests:** `TestUnreadRequestIsNotDatedByItsClientsFIN`, `TestSubmissionWithAnUncertainStartIsDeclined`.
