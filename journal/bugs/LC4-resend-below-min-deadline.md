# LC4: a resend below a raised `min_deadline` stayed `unknown`

**Found.** As a tester's lead, which a developer reproduced: 10 of 10 resends got "no room" from an idle cluster.

**Cause.** A resend can neither be refused nor, below the minimum, be admitted.

**Fix.** It is admitted in the class of the minimum, and keeps its own deadline.

**Cost.** A client can pass the minimum by marking a first attempt. `elapsed_ms` already let it claim any urgency.

**Test.** `TestResendBelowTheMinimumDeadlineGetsAnOutcome`.
