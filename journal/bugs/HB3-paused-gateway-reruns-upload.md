# HB3: an HTTP upload that a paused gateway held ran its request again

**Found.** By a core tester, with a pause above the retention.

**Cause.** An upload's age counted from the read of its last byte, which followed the pause.

**Fix.** The age includes the longest time that any part waited in the socket.

**Tests.** `TestHTTPUploadThatWaitedInAPausedGatewayIsRefused`.
