# T4: a webhook with `late: false` is sent after its deadline

**Found by** the lateness tester, with `lateness/webhook_is_sent_after_its_verdict`: the last segment left at 3.0 s of 1 s.

**Cause.** The sink tested the time when the transport read the body. HTTP/2 reads ahead and then waits for flow control. Over HTTP/1.1 the kernel's
send buffer does the same, which the report's suggestion, `WroteRequest`, would not see.

**Fix.** HTTP/1.1 (R3), and a timer at the deadline: if the socket has unsent bytes, it is reset, and the message is sent again as late.

**Limit.** Only Linux reports unsent bytes. A segment that was sent in time and is retransmitted later is not seen.

**Test.** `TestMessageThatWaitsInTheSendBufferIsRepeatedAsLate`.

**Now.** An unacknowledged message is aborted too (`TestUnacknowledgedMessageIsAbortedAtItsDeadline`). What remains is an exact limit in docs/guarantees.md.
