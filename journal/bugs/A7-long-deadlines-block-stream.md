# A7: long deadlines blocked their stream

Found by the admission tester. 200 of 200 ordinary requests were refused.

- **Cause.** Their work was booked in the stream's own class.
- **Fix.** The leader adds a class for them while they are unfinished (`classes.go`), and none is refused.
- **Cost.** Larger grants, with up to one class for each factor of 1.25.
- **Tests.** `TestBacklogOfLongDeadlinesDoesNotBlockTheStreamsOwnDeadline`.
