# A8: the first request after a silence was late

Found by the admission tester. 6 of 9 reserved requests were late behind bulk batches.

- **Cause.** The scheduler forgot the tightest class after 10 s.
- **Fix.** An idle reserved stream counts as that class if the others have over four times its deadline. None is late. Closer classes keep their place, because only the tightest has measured delays.
- **Cost.** One worker of such a stage runs short batches.
- **Tests.** `TestIdleReservedStreamIsOnTimeBehindBulkBatches`.
