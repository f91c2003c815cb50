# COR1: after a failed attempt in a span, a document's bytes were decoded as Vireo's encoding

**Found.** By the core tester. A payload that began with the output marker got another result. One that spelled a list of parts made every leader panic once its failure was retried, also after restarts.

**Cause.** The executor kept handlers' bytes and encoded outputs in one column of the result, and encoded that in place at the end. `MemberInput` copied from it earlier, so it was never encoded.
The leader then logged it as a resume point, and sliced the route by its `join_step`.

**Fix.** See [span-resume-points.md](../span-resume-points.md). A leader validates each report, and each list that it reads from the log (`dispatch/validation.go`). A malformed one fails its request alone.

**Tests.** `TestMachinesAndSingleStageWorkersLogTheSame`, `TestMalformedPartListInTheLogFailsOnlyItsRequest`, `TestLeaderLogsNothingOfAMalformedReport`, `FuzzLoggedPartList`.
A cell that 2752578e had put into the crash loop was killed and started with the fixed build. It served again with no panic and kept its earlier outcomes.

**Cost.** The wire format of a result changes. A failure that 2752578e has kept with such an input cannot be repaired by a retry; its document needs a new key.
