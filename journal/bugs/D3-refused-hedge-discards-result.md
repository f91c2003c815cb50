# D3: refused hedge discards result

Found by the dispatch tester. A 429 for a hedge discarded the first attempt's result.

- **Cause.** Any result began a new visit.
- **Fix.** The visit continues while an attempt is live. The first version hedged a hanging document for ever, so hedges now stop with the attempts.
- **Cost.** A failure waits for the last running copy.
- **Tests.** `TestUnsuccessfulHedgeLeavesTheFirstAttemptCurrent`.
