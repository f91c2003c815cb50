# NCN5: after a lost connection, the Go SDK ended an upload early

**Found by** the tester of the clients and connectors. `vireo import` gave documents up with `invalid_request`, "read 98256 bytes of the payload; expected 300000".

**Cause.** If a connection failed while a stream's header was still queued, gRPC's `SendMsg` returned `io.EOF`, and the SDK closed the stream. `RecvMsg` then retried the stream transparently, with the parts so far and the close.

**Fix.** An upload has no retry buffer, so only the SDK repeats it. An exchange continues to send after such a failure, and loses no message. Python and TypeScript use no gRPC.

**Test.** `TestUploadIsNotTruncatedByALostConnection`.

**Cost.** An upload that meets a closing connection becomes a resend, which ends as unknown where it would have been refused.

**Rejected.** Without the close, the replayed stream would wait for the gateway's read timeout.
