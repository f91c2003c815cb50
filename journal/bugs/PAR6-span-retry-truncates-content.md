# PAR6: after a retryable error in a span, a result was truncated or empty

**Found.** By the parts tester. The marker followed by `P` and an invalid byte also made every worker panic on a nil list.

**Cause and fix.** Those of [COR1](COR1-span-retry-decodes-content.md). A worker no longer dereferences a list that it cannot decode, and a leader sends it none.

**Test.** `TestMachinesAndSingleStageWorkersLogTheSame` has both contents. Without the fix it ends in that panic.

**Cost.** See COR1.
