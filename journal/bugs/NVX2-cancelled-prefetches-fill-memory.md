# NVX2: the prefetches of cancelled requests delay a later slow document by 5 min (open)

**Found by** the tester of [NCN4](NCN4-slow-downloads-used-attempts.md)'s fix, before which such a document failed. Two documents of 135 MB were cancelled during their prefetches. A third, which otherwise takes 7 s, stayed `waiting_for_store` on a healthy store, and succeeded after 315 s and 29 downloads.

**Cause.** `prefetchObjects` returns once 256 MiB are held, and only `idleTimer` evicts the content of a request that has ended. By the code, `fail_late` and a request that another worker has run leave such content too.

**Not fixed.** A worker does not learn that a postponed request has ended. Evicting the oldest content, which was not tried, would let the prefetches of waiting requests evict each other before their requests return.

**Test.** `connectors/cancelled_prefetches_block_later_document.py`, expected to fail.
