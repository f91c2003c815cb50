# NCA3: two short outages of a service made the lost requests run one at a time

- **Found by** the tester of the capacity fixes.
- **Symptom:** 20 to 28 of 200 requests were late, beside idle slots. Now none is.
- **Cause:** Since [WRK9](WRK9-shared-service-crash-fails-neighbours.md), every request that was lost twice together with others ran apart from all retries, however many of those succeeded.
- **Fix:** Each retry that finishes lets one more run, until the next loss. A request that has used an attempt still runs apart.
- **Test:** `TestEachFinishedRetryLetsAnotherRunUntilTheNextLoss`.
- **Cost:** A poison document behind healthy retries can crash its service again before it uses its first attempt. After two outages, the first retries still run one, two and four at a time.
