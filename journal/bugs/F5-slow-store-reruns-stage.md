# F5: a slow but steady S3 link reran a stage without limit

- **Found by:** the connectors tester (`connectors/slow_store_reruns_stage_forever`).
- **Symptom:** An output of 32 MiB at 20 Mbit/s had no outcome after 120 s and 10 runs.
- **Cause:** Progress was measured where the driver reads the content, and it buffers 56 MiB. The false stall postponed the request, which
  uses no attempt.
- **Fix:** The bytes that the HTTP transport takes count as progress, and a socket holds at most 64 KiB unsent. A write may stall for 10 s
  whatever the stage's timeout. The drivers for Google and
  Azure are unchanged.
- **Rejected:** Charging an attempt when a probe succeeds after the failure, which fails requests in a partial outage.
- **Cost:** With a `timeout` below 40 s, a silent store delays a writing worker once for 10 s instead of a quarter of it.
- **Test:** `TestSlowUploadIsNoStall`.

## Behind a buffering proxy

- **Symptom:** The proxy took 8 MiB at once and forwarded it in 13 s. There was no outcome after 45 s and 8 runs.
- **Fix:** An answered listing counts as progress for as long as the unconfirmed bytes would take at 1 Mbit/s. The stage now runs once.
- **Rejected:** The longer timeout without listings, which would delay workers at a silent store too.
- **Cost:** A store that answers listings, takes the content and never confirms it delayed a worker for 8 s per MiB instead of 10 s; see [WC5](WC5-hanging-write-outlasts-stall-timeout.md).
- **Test:** `TestUploadThatAProxyBuffersIsNoStall`.
