# T2: `vireo submit` omitted its wait for the gateway

**Found.** By the lateness tester: `late: false` 2 s into a deadline of 500 ms (`lateness/command_omits_connection_time`).

**Cause.** The deadline began after the dial.

**Fix.** It begins before. A duplicate of a given key, and every resend, stay late, since this process did not time their first attempt.

**Test.** `TestSubmitCountsItsWaitForTheGateway`.
