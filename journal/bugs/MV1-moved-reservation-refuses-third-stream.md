# MV1: moving a reservation gets a third stream refused

Two streams each offer a stage's whole capacity, and `config apply` moves 40 requests/s of reservation from one to the other. A third stream, inside its reservation, is then refused for up to 2 s.

| version | its refusals after the change, of 65 requests, in four runs |
| --- | --- |
| 6f4d295 | 1, 14, 17, 18 |
| with shared accounts | 1, 2, 17, 18 |
| the same, without the change | 0, 0, 0, 0 |

- **First search.** With one gateway, even arrivals and the change after 8 s instead of 4 s, four runs had no refusal after it.
- **Beside it.** In those runs the third stream was idle before the floods, and lost up to 12 requests at their start: in 7 of 8 runs, against 1 of 5 with 6f4d295. That belongs to K12.
- **Cause**, found in a review. The recipient's larger bucket was empty, so all of its flood counted as reserved until that had filled. The stage saturated, which ends every guarantee.
- **Fix.** A stream with recent surplus gains no unused credit from a change (`Account.FollowTerms`). It costs such a stream the first burst beyond its new rate.
- **Tests.** `TestRaisedReservationGivesAFloodNoUnusedCredit`, `TestRaisedReservationCoversTheFirstBurstOfAStreamWithinItsRate`.
