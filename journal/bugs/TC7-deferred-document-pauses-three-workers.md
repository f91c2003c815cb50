# TC7: one deferred document can pause a pool of three (closed with A13)

**Found.** By the tester of the stage fixes, in 4 of 9 runs.

**Cause.** A hedge takes the third worker before the second one's pause is known.

**Fix.** Keeping that hedge off the last worker left a request at a frozen service for 30 s (TD6), and was undone. [A13](A13-deferred-document-pauses-pool.md) has the attempts and the cost.

**Test.** The expected failure `admission/deferred_document_pauses_small_pool.py --three-workers`.
