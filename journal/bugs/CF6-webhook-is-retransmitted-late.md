# CF6: a webhook was retransmitted with `late: false` after its deadline

**Found.** By the tester of clients and connectors. After a network outage of 5 s, it arrived at 6.7 s of a deadline of 2 s.

**Cause.** The sink aborted only unsent bytes, not unacknowledged ones. A socket that an attempt's timeout closed also kept retransmitting.

**Fix.** After the deadline, the sink resets the connection once the message has been unacknowledged for a round trip and 150 ms. Any close before the response is a reset.

**Cost and limits.** A lost acknowledgement causes a repeat, marked late. A retransmission inside that allowance can still arrive.

**Tests.** `TestUnacknowledgedMessageIsAbortedAtItsDeadline`, `TestAbandonedAttemptResetsItsConnection`.
