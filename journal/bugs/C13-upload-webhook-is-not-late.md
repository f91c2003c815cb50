# C13: the webhook of a Go upload said `late: false` after its deadline

**Found.** By the clients tester, with a paused gateway: 3 s into a deadline of 1 s.

**Cause.** `Upload` dated a call by its read, and treated that as proven.

**Fix.** The first part has `sent_at`, with the ID of the clock that it refers to. Without a usable one, the webhook is late.

**Cost.** If a load balancer gives the SDK's two connections to different gateways, the webhooks of its uploads are late.

**Tests.** `TestGRPCUploadIsDatedByItsClient`, `TestFirstAndLastPartOfAnUploadHaveASendTime`.
