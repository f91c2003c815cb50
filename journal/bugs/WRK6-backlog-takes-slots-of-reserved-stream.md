# WRK6: on machines, a backlog took the slots that a reservation needs

- **Found by** the workers tester.
- **Symptom:** Beside an unreserved backlog at another stage, 246 to 677 of 1,200 reserved requests were refused.
- **Cause:** Slots went to the deepest queue, whatever its tier. The planner divided the capacity for admission by all served work, too.
- **Fix:** A stage that lacks slots for its reserved requests goes before one that does not. Their need is their rate over 3 s plus their queue by its deadlines. The planner gives each stage at least that rate plus its square root, if all fit.
- **Failed attempts:** With one route for both streams, the rule for moves alone left 96 to 147 refusals. A floor of 1.25 times the reserved work, only on an overloaded fleet, left 109.
- **Test:** `TestBacklogOfAnotherStageLeavesAReservedStreamItsSlots`.
- **Cost:** One field in `ShardLoad`, and one in a summary. Between two stages that both lack slots for their reservations, or that have none, the deeper queue still wins.
