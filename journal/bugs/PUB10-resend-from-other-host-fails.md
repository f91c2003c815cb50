# PUB10: a TypeScript resend from another host failed at once

**Found by** the tester of the public interfaces. With an hour more uptime, a resend with a deadline of 10 minutes failed as `deadline_exceeded`.

**Cause.** The SDK subtracted another host's monotonic time from its own.

**Fix.** A `Timestamp` names its process, and any other process uses only its wall time. Python does the same for a pickled `started_at`, whose bare number remains a local `time.monotonic()`. Go and the commands serialize wall time.

**Cost.** Between processes, the elapsed time depends on their wall clocks.

**Test.** "a resend from another machine counts its elapsed time by the wall clock", `test_start_time_of_another_machine_counts_by_the_wall_clock`.
