# OPS10: a changed limit rejected the resend of an accepted request (also BKG9)

**Found by** the tester of operations, with a lowered `max_payload_mib` (413), and the tester of background streams, with a deadline of 48 h after a change of class (400).

**Cause.** The gateway applied the present limit before it looked the key up.

**Fix.** A marked resend above such a limit is only looked up, with the hash of its content, and gets the error if its key is absent. Its payload is hashed and not stored.

**Cost.** The gateway reads the whole body of such a resend before it answers 413.

**Test.** `TestResendAboveALoweredPayloadLimitFindsItsOriginal`, `TestResendWithTheDeadlineOfAFormerClassFindsItsOriginal`.
