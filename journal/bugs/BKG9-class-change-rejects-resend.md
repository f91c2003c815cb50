# BKG9: after a change of class, the resend of an accepted request got 400

**Found by** the tester of background streams. The request then succeeded.

**Fix.** That of [OPS10](OPS10-changed-limit-rejects-resend.md), which has the cause and the cost.

**Test.** `TestResendWithTheDeadlineOfAFormerClassFindsItsOriginal`.
