# GB1: behind nginx, a Go call hung on a silent gateway

**Found.** By the tester of the request fixes. The longer read timeout of C14 had removed nginx's own limit of 60 s.

**Cause.** The SDK replaces its stream before nginx's body limit, and pinged only the newest one. A proxy gives each stream to another gateway.

**Fix.** A replaced stream is pinged each 200 ms until its last call ends, and is cancelled after 5 s of silence. Its pongs do not count for the
session.

**Cost.** The pings use up the body limit after about 20 minutes. The stream's calls are then resent.

**Tests.** `TestCallLeavesARetiredStreamWhoseGatewayIsSilent`.
