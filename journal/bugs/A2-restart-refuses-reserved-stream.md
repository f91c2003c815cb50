# A2: a restart refused a reserved stream

Found by the admission tester. 400 of 400 requests were refused after a restart beside a bulk backlog.

- **Cause.** A new leader had admitted no loose request, so it counted their backlog for the tight class.
- **Fix.** The loosest class includes the unfinished requests. No request is refused. The tier is still not logged, so recovered surplus counts as reserved.
- **Cost.** None.
- **Tests.** `TestRecoveredBacklogOfALooseStreamDoesNotBlockATightOne`.
