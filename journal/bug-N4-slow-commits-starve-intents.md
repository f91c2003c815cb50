# N4: slow commits starve intents

Found by the known-issues tester. With commits above 500 ms, no `at_most_once` request ran.

- **Cause.** The wait for intents was fixed.
- **Fix.** It adds twice the cell's last commit delay, and an unsent batch cannot become overdue.
- **Cost.** A slow cell holds a worker for longer.
- **Tests.** `TestIntentTimeoutFollowsSlowCommits`.
