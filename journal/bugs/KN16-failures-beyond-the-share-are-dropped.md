# KN16: failures beyond a fifth of the free disk could never be retried

**Found by.** The review of the known limits, against the promise that a failure can be retried until `keep_failed` ends.

**Symptom.** On disks of 128 MiB, 130 of 655 failures were kept. The others were `not_kept`.

**Cause.** [RG1's fix](RG1-kept-failures-fill-the-disk.md) accepted a request and dropped its payload if it then failed. It had rejected a refusal because a retry freed nothing, so the stream would have stayed refused for days.

**Fix.** A retry's outcome now frees the earlier content, once a state file has that outcome (`ledger/retriedfailures.go`). So the limit can apply where it loses nothing: a stream over its share gets `storage_full`,
and every accepted request's failure is kept. That content only moves, from the state file or the queue, so it fits. That was wrong for the outputs of stages ([NPA2](NPA2-kept-failures-of-splits-fill-the-disk.md)). The separate limit for failed retries is gone.

**Cost.** Availability: a stream whose failures nobody retries is refused at its share, healthy documents included, until they expire or `keep_failed` is turned off. New field `RetryOrigin.failure_expiry_clock_us`.
Objects still do not count, and stay until the key expires.

**Tests.** `TestOutcomeOfARetryFreesTheContentOfItsFailure`. `TestKeptFailuresLeaveDiskSpaceForOtherStreamsAndTheirRetries` now requires that no failure is `not_kept`, and that the stream accepts again after the retries.
