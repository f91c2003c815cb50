# PAR14: a join never got its inputs from a store whose downloads pause

- **Found by** the parts tester.
- **Symptom:** Each download paused for 1.2 s, and the join's `timeout` was 4 s. With 60 parts, it still waited after 120 s and over 700 downloads.
- **Cause:** Each result was prefetched by itself once its own read had stalled, and dropped by the next attempt, which then stalled at another.
- **Fix:** One failed read suspends all results of the join. They are prefetched together, eight at a time, even if the probe does not pause, since any other download may. That join now ends after 18 s and 70 downloads.
- **Test:** `TestJoinGetsItsPartsFromAStoreWhoseDownloadsPause`, with a pause in every download and in every seventh.
- **Cost:** After a failed read, a worker downloads a join's results even if another worker then runs it. They count against the existing limit of 256 MiB.
