# T7: a gRPC reply had no `late` flag

**Found.** By the lateness tester, with generated stubs and a paused gateway.

**Cause.** Only the SDK judged gRPC replies.

**Fix.** `Reply.late` is judged when its batch is sent. It is always set for a result that must still be downloaded.

**Flow control.** The verdict preceded that wait: 3 of 3 results of 250 KiB arrived 1 s late with `late: false`. Now an on-time reply ends its message, and the
last byte, its flag, is a `mem.Buffer` that judges when the transport reads it.

**Rejected.** Closing the connection at the deadline, as HTTP does, ends all its other calls. Flagging every large reply is wrong for most, and a small one can wait too.

**Cost.** One message per on-time reply. The Go SDK ignores the flag, says so in the new metadata `vireo-judges-lateness`, and keeps its batches. Older SDKs do not.

**Remains.** The socket's buffer and the link, as in K5c. Compression reads the flag before flow control.

**Tests.** `TestGRPCReplyIsLateUnlessProvenOnTime`, `TestGRPCReplyThatPrecedesItsDownloadIsLate`, `TestGRPCReplyIsJudgedAfterItsWaitForFlowControl`.
