# NAD1: a deadline that was raised and set back removed the burst tier

- **Found by** the tester of the admission fixes. It is a regression from `Account.FollowTerms`.
- **Symptom:** Beside a flood, 25 to 35% of the bursts at 55% of a reservation were refused, with no recovery in 5 min.
- **Cause:** A rise of the rate or deadline filled the added part of the buckets, and a fall did not take it back.
- **Fix:** A bucket that shrinks keeps its unused credit as far as that fits, and is at most full. The bound is needed because a shortfall can lower the guaranteed rate between the two changes.
- **Tests:** `TestRevertedTermsLeaveTheBurstTier`; `TestLoweredTermsGiveAFloodNoCredit` guards the opposite error.
- **Cost:** None.
