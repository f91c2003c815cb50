# D9: a request that failed in a group committed the next stage's effect

- **Found by:** the dispatch tester (`dispatch/failed_group_member_commits_later_effect`).
- **Symptom:** A request failed at `scan` for a forbidden effect, and the feed held the effect of `index`.
- **Cause:** The dispatcher set the failure, but advanced over every member that the worker had run.
- **Fix:** It advances only to the member at fault. Its own failure messages also name the worker's version.
- **Cost:** None.
- **Test:** `TestMemberAfterAForbiddenEffectCommitsNothing`.
