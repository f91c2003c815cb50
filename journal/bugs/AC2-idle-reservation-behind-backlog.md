# AC2: an idle reserved stream was late behind a backlog with slack

Found by the tester of the admission fixes, as a regression of dd5924d. Behind 30 s of bulk work with a deadline of 3 min, 6 to 9 of 9 reserved requests were late.

- **Cause.** The fix of AB2 ended the short batches once the queues took an eighth of the deadline in use, long before anything is refused or late.
- **Fix.** They end at half of it, which is still below the 70% from which admission refuses.
- **Cost.** Bulk requests wait longer beside an idle reservation. Behind a longer backlog the reserved request is still late.
- **Tests.** `TestIdleReservedStreamIsOnTimeBehindABacklogWithSlack`. `idle_reservation_is_late_behind_backlog.py` shows the rest, as an expected failure.
