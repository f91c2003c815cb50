# CB7: an upload that a partition delayed ran its request again

**Found.** By a clients tester, as H4 with a payload above 256 KiB.

**Cause.** The age of an upload counted from the arrival of its last byte.

**Fix.** The last part has `sent_at`. The gateway also drops an upload whose client has cancelled it by the time that it is stored, which covers a
client that knows another gateway's clock.

**Tests.** `TestGRPCUploadIsDatedByItsClient`, `TestFirstAndLastPartOfAnUploadHaveASendTime`.
