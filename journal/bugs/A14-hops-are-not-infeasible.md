# A14: hops and commits made no deadline infeasible

Found by the admission tester. 200 of 200 requests were accepted and late on an idle cluster.

- **Cause.** The test summed only the stages' costs.
- **Fix.** It adds the least time that the stream's recent requests spent outside the stages (`transit.go`). 17 probes are late.
- **Cost.** One more field in a grant.
- **Tests.** `transit_test.go`.
