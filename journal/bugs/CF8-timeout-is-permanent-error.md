# CF8: a Go item that ran until the stage's timeout failed without a retry

**Found.** By the tester of clients and connectors. A function copied `ctx.Deadline()` to its socket. 18 of 30 requests ended as `stage_error`, and workers exited.
A unit test showed that a partial output could also succeed.

**Cause.** The socket's timer fires before the context's, and the SDK tested only `ctx.Err()`.

**Fix.** After the deadline, `worker.GetContextError` waits for the context to end. `PerItem`, the executor and the HTTP handler use it.

**Rejected.** A comparison with the clock alone: the later tests of `ctx.Err()` would disagree with it.

**Cost.** A batch handler that returns at the timeout now always ends its worker, as documented. So can a `PerItem` function that returns microseconds before it.

**Test.** `TestHandlerThatReturnsAtTheDeadlineIsInDoubtBeforeItsContextEnds`.
