# NGW1: continuous refusals starved a gRPC client's other replies

**Found by** a developer, while running the case of STR5 on a busy machine. A client that got 100,000 refusals a second lost its stream, and 545,000 of its calls ended as `unknown` although most were accepted.

**Cause.** Refusals always overtook a backlog of replies. The count fits the limit of 128 MiB of unread replies, which is 524,288 accepts; the stream's status was not recorded.

**Fix.** Batches of refusals and of the backlog alternate. The case then passed.

**Cost.** A refusal can wait for one more batch of 128 KiB.

**Test.** `TestContinuousRefusalsDoNotStarveOtherReplies`.
