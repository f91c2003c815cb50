# KN10: a broken link to a live worker failed its `at_most_once` batch

**Found.** Left undone in [intent-owners.md](../intent-owners.md). With six resets of a worker's links, 6 of 48 requests ended as `effect_unknown`, although their handlers succeeded.

**Cause.** The dispatcher reported the failure at once, so the leader never asked the worker, which keeps the result.

**Fix.** The failure waits 0.4 s. If the worker has a new link by then, or the old one was silent, the dispatcher reports the intent as running, and the leader prefers the worker's answer. All 48 then succeeded, each with one run.

**Test.** `TestBrokenLinkFailsAnAtMostOnceBatchOnlyIfItsWorkerHasNoAnswer`.

**Cost.** `effect_unknown` comes 0.4 s later after a crash, and about 2.7 s later after a silent link.

**Failed attempt.** Leaving every closed link to the leader delayed the outcome of a crash by 2.3 s, and `TestHostWithoutWorkers` exceeded its limit of 2 s.

**Still open.** A reset after which the worker needs over 0.4 s to reconnect, a cut from all hosts that outlasts the link's timeout by 2 s, a stage's `timeout` that passes during the cut, a lost worker, a poison document and status 429.
