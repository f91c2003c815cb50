# F7: behind nginx, a gateway's crash ended a feed's reader

**Found.** By the connectors tester. The webhook sink exited with `RST_STREAM`.

**Cause.** gRPC reports a proxy's reset as `Internal`, which the SDK did not retry.

**Fix.** The SDK returns `Unavailable` for a reset stream and for a proxy's own 400 or 404, in transfers and in every call on `Conn`.

**Tests.** `TestFeedRetriesAStreamThatAProxyHasReset`.
