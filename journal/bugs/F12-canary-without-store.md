# F12: canary without store

Found by the connectors tester. A canary without store access kept its requests until they were late.

- **Cause.** A postponed request was sent again as a first attempt.
- **Fix.** `Retry.was_postponed` makes it a retry for the canary.
- **Cost.** One optional field, which is not logged.
- **Tests.** `TestPostponedRequestLeavesTheCanary`.
