# K5b, C12, T6: an HTTP request got another arrival time than its own

**Found.** By the lateness and clients testers. A split or pipelined request was dated by later data (K5b). Over TLS, a request could inherit the
previous one's time and be refused (C12). The wait of a TLS 1.2 handshake was dropped for a distant client (T6).

**Cause.** One time served as both bounds. The kernel's timestamp is that of the last segment, and the HTTP server's background read came before the
state that selected a read for timing.

**Fix.** An arrival has two bounds: `late` uses the earliest, and refusals and `fail_late` the latest. Every read is timed, and a request starts at
the first read after the last write, unless that does not begin with its method. If several segments have arrived, the earliest bound is the last time
that the socket was seen empty, which a poll of all HTTP sockets records each 5 ms. A handshake's duration always counts for the first request.

**Rejected.** The time at which a read began to block: it would count a connection's idle time.

**Cost.** One system call per request, and 200 polls a second. A request of several segments counts as up to 5 ms older, or 10 ms on a new connection,
and is scheduled that much earlier.

**Tests.** `TestSplitRequestIsDatedByItsFirstSegment`, `TestPipelinedRequestIsNotDatedByALaterOne`,
`TestRequestThatIsReadInTheBackgroundHasItsOwnArrival`, `TestSlowHandshakeCountsForADistantClient`.
