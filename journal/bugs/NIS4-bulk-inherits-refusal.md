# NIS4: a bulk request got the refusal of an earlier one with its key

**Found by.** The tester of NIR5's fix, which caused it.

**Symptom.** A feasible request got `deadline_infeasible` and never ran. A duplicate with an invalid `deadline_ms` or `part_count` was `accepted`.

**Cause.** The gateway and Go passed a refusal on to the later requests of a key. The gateway also answered a duplicate before it had checked the ranges.

**Fix.** Only an accept or an `unknown` is passed on, and the gateway validates each request first.

**Tests.** `TestBulkSubmitsARequestAfterARefusedOneWithItsKey` and `TestBulkValidatesADuplicate`. In Go, `TestBulkRequestIsSubmittedAfterARefusedOneWithItsKey` replaces a test that required the bug.

**Cost.** In Go, one round trip for each other content of a refused key.
