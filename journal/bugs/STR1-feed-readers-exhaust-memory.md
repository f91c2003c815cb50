# STR1: waiting feed readers exhausted the memory of every log node

**Found by** the stress tester. For 5,000 long polls and 1 MiB of results, a log node grew to 11 GB, and the cell had five elections.

**Cause.** A leader read and encoded a page for every caller at once. The gateway limited only a call's first read, by count, and only over HTTP.

**Fix.** Waiting and reading are separate. The readers at one offset share one call to the leader, which returns no records. A reader then reserves a page in the gateway's budget of 256 MiB, and keeps that until the page is written, also over gRPC. A leader reads within 64 MiB. `bytebudget` gives a stream at most a quarter, keeps half for streams that hold nothing, and serves the smallest holder first. Pages of failures end at 1 MiB, and are built within the same budgets.

In that case the leader now reaches 280 MiB and a gateway 400 MiB, without an election or a refusal of the reserved stream. For 5,000 `ReadPage` calls of 1 MiB each, a leader reached 480 MiB and all were answered. All processes shared four busy cores in that run, and the leadership was transferred four times for slowness, which refused 20 of the reserved stream's 7,800 requests.

**Cost.** One more round trip between gateway and leader for a read with a wait. Readers that take no page delay the others of their own stream at that gateway. A leader's encoded replies are bounded only by the gateways' budgets, and a finished page of failures only by the limits of any response.

**Rejected.** Holding a leader's reservation until its reply is written would let one paused gateway stop the stream's readers at all others.

**Test.** `TestGRPCReadersThatTakeNoPageHoldOnlyTheShareOfTheirStream`, `TestWaitingHTTPReadersReadOnlyWithinTheShareOfTheirStream`, `TestPageOfFailuresEndsAtItsSizeLimit`, and those of `bytebudget`.
