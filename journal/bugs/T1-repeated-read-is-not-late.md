# T1: a read that a proxy repeated got `late: false` after the deadline

**Found.** By the lateness tester. nginx repeated a read with its old `elapsed_ms`, 3 s into a deadline of 1 s.

**Cause.** Only the caller's elapsed time decided.

**Fix.** A stored outcome keeps its due time on the log clock. Once that has passed, the leader marks its reply, and the gateway and the Go SDK
(`Reply.overdue`) flag it.

**Cost.** Up to 10 bytes per stored outcome.

**Remains.** A first attempt that a proxy held and that never reached a leader is dated by its repeat. No server can see that wait.

**Tests.** `TestStoredOutcomeIsLateOnceTheLogClockHasPassedItsDeadline`, `TestGRPCReplyIsLateUnlessProvenOnTime`,
`TestOverdueOutcomeIsLateWhateverTheStartTime`.

**Now.** What remains is an exact limit in docs/guarantees.md. The first-sent time could show the wait, but a client whose clock is 200 ms behind would then get only late results.
