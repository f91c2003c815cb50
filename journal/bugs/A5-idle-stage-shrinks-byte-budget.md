# A5: an idle stage shrank the byte budget

Found by the admission tester. 8,200 of 12,000 small requests were refused.

- **Cause.** Each request was charged the largest mean size of any stage.
- **Fix.** It is charged that of its own route, and none is refused. A skipped stage on that route still counts.
- **Cost.** One more field in a grant.
- **Tests.** `TestRequestIsChargedTheSizesOfItsOwnRouteOnly`.
