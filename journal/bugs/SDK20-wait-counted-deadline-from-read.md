# SDK20: a read's wait counted the deadline from the read

**Found by** the SDK tester. A wait that began 40 s after its request ended 70 s after the deadline instead of 30.

**Cause.** An accept told the gateway only the length of the deadline.

**Fix.** It also says how much has passed. A wait that begins after the limit lasts 30 s, because clients that repeat a read after 202 would otherwise spin.

**Cost.** One more field in the accept of a waiting call.

**Test.** `TestWaitOfAReadCountsFromTheStartOfItsRequest`, `TestAcceptForAWaiterSaysHowMuchOfTheDeadlineHasPassed`.
