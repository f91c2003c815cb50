# CF5: a status 500 from nginx ended the sinks

**Found.** By the tester of clients and connectors. With nginx out of `worker_connections`, 2 of 12 sinks exited.

**Cause.** gRPC maps HTTP 500 to `Unknown`, which the SDK took as final.

**Fix.** A proxy's 5xx is `Unavailable`. Its 413 stays final.

**Test.** `TestServerErrorOfAProxyIsUnavailable`.
