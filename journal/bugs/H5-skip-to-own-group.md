# H5: skip to own group

Found by the history (H5) and the dispatch (D2) tester. A `skip_to` of the stage's own group never ended, and could not be cancelled.

- **Cause.** The group's later members matched as the target. The item then waited in the leader's outbox, which counted as held.
- **Fix.** The target is a `stage_error`, and the leader fails a logged checkpoint inside a group. Cancelled and `fail_late` items leave its outboxes.
- **Cost.** None.
- **Tests.** `TestSkipToTheOwnGroupIsAnError`, `TestRequestWithACheckpointInsideAGroupFails`, `TestRequestForAStageWithoutAShardCanBeAborted`.
