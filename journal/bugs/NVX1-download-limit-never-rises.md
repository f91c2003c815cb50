# NVX1: one oversized document limits a worker's downloads for 5 min (open)

**Found by** the tester of [NCN4](NCN4-slow-downloads-used-attempts.md)'s fix, which caused it. The store had a rate per connection and no shared limit. After one oversized document of another stream had finished, 26 of 60 reserved requests were late, on a worker with 16 slots that needs 5.

**Cause.** After a timeout, the limit rises only to half of the measured rate. That admits no further download if each takes over half of the `timeout`, so a higher rate is never measured.

**Test.** `connectors/oversized_document_serializes_downloads.py`, expected to fail.
