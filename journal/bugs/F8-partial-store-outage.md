# F8: a store that only listed stalled small requests

- **Found by:** the connectors tester (`connectors/partial_store_outage_stalls_small_requests`).
- **Symptom:** With the volume server paused, 104 of 450 small requests were on time.
- **Cause:** The probe was a listing, so the outage ended after 250 ms and each retry blocked a worker again.
- **Fix:** Reads and writes recover separately. Their probes read the object that was last asked for, and write one of 256 KiB.
- **Rejected:** Probing only the object that failed, so that one unreadable object would stop all others. One state for both kinds, so that
  a full store would stop the reads that empty it.
- **Cost:** One such object per worker and outage, until the next sweep.
- **Test:** `TestOutageLastsUntilItsKindOfTransferWorks`, `TestUnreadableObjectDoesNotStopOtherReads`.
