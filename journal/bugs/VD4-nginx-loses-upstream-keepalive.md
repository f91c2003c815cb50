# VD4: nginx opened a connection to the gateway for each call with `Accept: */*`

**Found by** the tester of CC2's fix, which caused it. 200 calls opened 200 connections. All answers were right.

**Cause.** The documented configuration removed the `Connection` header, which left libcurl's default headers.

**Fix.** That configuration sends `Connection: keep-alive`.

**Rejected.** Undoing the recognition of those headers, which keeps a request from running twice. nginx adds no header by which a gateway could recognize it.

**Cost.** An existing configuration needs that edit to reuse its connections for such clients.

**Test.** `TestConnectionOfTheDocumentedProxyIsReused`.
