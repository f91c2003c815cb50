# T7: a gRPC reply had no `late` flag

**Found.** By the lateness tester, with generated stubs and a paused gateway.

**Cause.** Only the SDK judged gRPC replies.

**Fix.** `Reply.late` is judged when its batch is sent. It is always set for a result that must still be downloaded.

**Remains.** gRPC does not report when a message has left, so the flag omits a wait for flow control or the link after that.

**Tests.** `TestGRPCReplyIsLateUnlessProvenOnTime`, `TestGRPCReplyThatPrecedesItsDownloadIsLate`.
