# HC8: a measured restart gave `completed_late` to every unfinished request

**Found.** By the core tester: a request that finished 1.5 s into a deadline of 1 h was late for good. The manual tied that to a reboot.

**Cause.** The manual was wrong. `ledger/CLOCK` gives a lower bound of the old term's clock: it is behind by however late the member's entries arrived, without limit if the member was paused.
That proves that a deadline has passed, but not that it has not, and the flag must err toward true. The manual now says so.

**Also fixed.** The file was rewritten in place, so a kill could leave it empty, and `fail_late` then missed the outage. It is now renamed into place, which costs a sync about once a minute.

**Tests.** `TestRestartFailsNoRequestBeforeItsDeadline`, `TestSavedAnchorIsReplacedAtomically`.
