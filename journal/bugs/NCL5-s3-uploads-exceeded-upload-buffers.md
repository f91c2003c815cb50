# NCL5: S3 uploads of 16 to 30 MiB took several times `--upload-buffer-mib`

**Found by** the connectors tester.

**Cause.** An upload was charged its size. From 16 MiB, the S3 driver allocates all of its five parts at once, beside what it has read.

**Fix.** The store says what a write takes, and the gateway charges that.

**Cost.** By default, one stream can have 14 such uploads at a gateway, where it had up to 48.

**Rejected.** Fewer parts would still take 32 MiB, and send them one at a time.

**Test.** `TestEstimateCoversTheBuffersOfAnS3Write` compares the charge with the live heap, and `TestUploadIsChargedTheBuffersOfTheStore` checks that the gateway uses it. The tester's script needs 28 accepts without repeating a refusal, so it was run with repetitions instead.
