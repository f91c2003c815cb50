# PAR7: a canary's share selects parts, not requests

**Found by.** The parts tester.

**Symptom.** With `share: 0.05` and 40 pages, a bad canary failed 100 of 100 requests.

**Cause.** The dispatcher hashed a part's internal ID.

**Fix.** It hashes the parent's ID, from the part's accept. Nothing else that users see selects by ID.

**Cost.** One decoding of the accept for each part at each queue.

**Test.** `TestCanarySelectsPartsByTheIDOfTheirParent`.
