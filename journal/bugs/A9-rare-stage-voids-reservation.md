# A9: a rare stage voided a reservation

Found by the admission tester. 580 of 1,000 reserved requests were refused.

- **Cause.** The usual work at a skipped stage was 1 µs, so any visit was hundreds of times that.
- **Fix.** The usual work has a floor of 5% of the request, or of the stage's workers. None is refused.
- **Cost.** None measured.
- **Tests.** `TestRareVisitsToASkippedStageKeepTheReservation`.
