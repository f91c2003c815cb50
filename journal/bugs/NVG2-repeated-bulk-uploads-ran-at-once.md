# NVG2: after a gateway's restart, `SubmitMany` repeated all uploads at once

**Found by** the tester of the gateway's and SDKs' fixes. Over 16 Mbit/s, 89 of 200 uploads of 1 MB ended as unknown, since each fell below the gateway's minimum rate.

**Cause.** Since [SDK17](SDK17-submit-many-multiplies-resend-timeout.md), a request leaves the window after its first attempt, and nothing limited the later ones.

**Fix.** Each later upload takes a second window, for that attempt only. Its wait counts toward `ResendTimeout` from the last answer to another request. All 200 are now accepted, with 203 MB sent.

**Tests.** `TestBulkLimitsItsRepeatedUploads`. `TestRepeatedUploadsOfABulkShareOneResendTimeout` checks that SDK17 stays fixed.

**Cost.** Repeated uploads that a leaderless cell holds delay those of other cells, by up to the commit timeout each.
