# CC9: the gateway closed a download that progressed at 100 KB/s

**Found.** By the clients tester: 4 of 8 MB arrived.

**Cause.** Each write had a deadline of 10 s, and Linux wakes a writer only once a third of its send buffer of 4 MiB is free.
A small result had 10 s in total. A gRPC download had 10 s per part, but flow control releases parts a MiB at a time: at 70 KB/s, a result of 7 MB took 11 MB of traffic.

**Fix.** An HTTP socket retries a blocked write each 0.5 s, and fails after 10 s in which the kernel took nothing. That replaces the handlers' deadlines,
and covers the responses that had none. A gRPC download counts its connection's acknowledged bytes as progress, for up to 60 s per part.

**Rejected.** `TCP_NOTSENT_LOWAT`, which leaves a minimum rate per write. A retry above TLS, where a timeout breaks the connection.

**Cost.** A slow reader holds its response's memory for as long as it progresses.

**Remains.** The limit of 100 ms while the gateway's buffers are full, and the reset of an on-time verdict that stays unacknowledged for 10 s (K5c).

**Tests.** `TestResponseEndsOnlyIfItsReaderMakesNoProgress`, `TestDownloadThatWaitsForFlowControlStallsOnlyWithoutAcknowledgements`.
`TestDownloadWaitsForFlowControlWhileItsConnectionDeliversData` covers gRPC on a real gateway.
