# A postponed hedge discards a result

Found by the review of the causes. A hedge that could not reach the object store dropped its request, with the first attempt's result.

- **Cause.** Any postponed item ended the visit.
- **Fix.** It does so only if no other attempt is live.
- **Cost.** None.
- **Tests.** `TestPostponedHedgeLeavesTheFirstAttemptCurrent`.
