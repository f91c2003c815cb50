# SDK18: Go's `ReadRange` ended at an expired large result

**Found by** the tester of the clients and connectors. The documented loop got a plain `OutOfRange` and ended.

**Cause.** A record that expired between its page and its download took the path of a fatal error.

**Fix.** The offset is read again, which yields an `ExpiredError`. The check for an expiry now uses the reader's present history. Python and TypeScript raise `result_lost` with a cursor that continues.

**Cost.** None.

**Test.** `TestResultThatExpiresBeforeItsDownloadIsNoDataLoss`, which now also expects the next record.
