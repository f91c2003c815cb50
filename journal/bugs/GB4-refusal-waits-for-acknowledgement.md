# GB4: with a short retention, a refusal on an idle connection took 45 ms

**Found.** By the tester of the request fixes, after the fix of H4 for HTTP.

**Cause.** The proof that the client still waits came before admission, and takes a delayed acknowledgement.

**Fix.** Such a submission is admitted first, with that delay counted against its deadline. Only an admitted one waits.

**Cost.** An accepted one still starts about 40 ms later. It needs a retention below 8 minutes, and an idle time of a quarter of that.

**Tests.** `TestFirstAttemptThatMayBeStaleIsRefusedWithoutWaitingForItsClient`.
