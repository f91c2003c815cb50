# F5: a slow but steady S3 link reran a stage without limit

- **Found by:** the connectors tester (`connectors/slow_store_reruns_stage_forever`).
- **Symptom:** An output of 32 MiB at 20 Mbit/s had no outcome after 120 s and 10 runs.
- **Cause:** Progress was measured where the driver reads the content, and it buffers 56 MiB. The false stall postponed the request, which
  uses no attempt.
- **Fix:** The bytes that the HTTP transport takes count as progress, and a socket holds at most 64 KiB unsent. A write may stall for 10 s
  whatever the stage's timeout. A proxy that buffers more than it passes on in 10 s still looks like a stall, and the drivers for Google and
  Azure are unchanged.
- **Rejected:** Charging an attempt when a probe succeeds after the failure, which fails requests in a partial outage.
- **Cost:** With a `timeout` below 40 s, a silent store delays a writing worker once for 10 s instead of a quarter of it.
- **Test:** `TestSlowUploadIsNoStall`.
