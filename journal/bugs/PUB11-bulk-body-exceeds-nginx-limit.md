# PUB11: bulk calls failed behind the documented nginx

**Found by** the tester of the public interfaces. A body above 1 MiB got 413 from nginx 84 times, and 1,000 requests ended as `unknown`.

**Cause.** The SDKs filled bodies up to 4 MiB, and the example kept nginx's default `client_max_body_size`.

**Fix.** That of [SDK12](SDK12-bulk-body-exceeds-slow-link.md), which also serves existing proxies. The example allows the gateway's 8 MiB, for other clients.

**Tests.** The shared case "a proxy with the default limit of nginx".

**Cost.** That of SDK12.
