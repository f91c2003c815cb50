# P9: `plan` lays the days of a trace over each other

**Found by** the deployment tester, with `deployment/trace_date_column_is_dropped`: 11 replicas instead of 3.

**Cause.** With `date` and `time`, the advice to select one column left times of day, and the dates were ignored.

**Fix.** Times of day beside an ignored date column are refused. Joining the columns would need the reader to guess which of several date columns belongs to the time.

**Test.** `TestTimesOfDayBesideADateColumnAreRefused`.
