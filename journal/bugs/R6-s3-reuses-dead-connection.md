# R6: the S3 client kept a dead HTTP/2 connection

**Found by.** The tester of field reports (`reports/s3_reuses_dead_connection`).

**Symptom.** 12 of 12 uploads were refused over 126 s while the store was up.

**Cause.** A stalled transfer cancelled only its stream.

**Fix.** The S3 client uses HTTP/1.1, where a cancellation closes the connection. Pings were rejected, because they queue behind the data of a slow
upload.

**Cost and limits.** One connection per concurrent transfer, as with Amazon S3 itself. The drivers for Google and Azure are unchanged.

**Test.** `TestConnectionOfAStalledCallIsNotReused`.
