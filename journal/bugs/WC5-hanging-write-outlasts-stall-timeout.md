# WC5: a store that lists but confirms no write held workers for minutes

**Found by** the tester of the second fix of F5, also with SeaweedFS: small requests waited 40 to 60 s or were refused, against 10 s in 05b570c.

**Cause.** That fix took every unconfirmed write for one that a proxy is forwarding, as long as listings were answered.

**Fix.** A write gets that time only if the previous large one stalled or was as slow. A worker tries again only once a small write has been confirmed.

**Cost.** Behind a buffering proxy, the first large write of each process fails once. A gateway's further uploads to a hanging store wait 8 s per MiB.

**Test.** `TestUploadThatAProxyBuffersIsNoStall`.
