# N4: slow commits starve intents

Found by the known-issues tester. With commits above 500 ms, no `at_most_once` request ran.

- **Cause.** The wait for intents was fixed.
- **Fix.** It adds twice the cell's recent commit delay, and an unsent batch cannot become overdue. The first version used the last delay alone, which one fast acknowledgement reset.
- **Cost.** A slow cell holds a worker for longer.
- **Tests.** `TestIntentTimeoutFollowsSlowCommits`, `TestIntentTimeoutOutlastsOneFastAcknowledgement`.
