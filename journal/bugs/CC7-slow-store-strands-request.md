# CC7: a slow store left a request without an outcome

- **Found by** the clients tester. [The first fix](CC4-slow-download-in-doubt.md) covered a first byte within 3/7 of the stage's timeout.
- **Symptom:** With `timeout: 1s` and a latency of 1.5 s, ten requests were still `accepted` after 150 s. A pause inside each download did the same.
- **Cause:** A batch takes such a pause for an outage, which uses no attempt. The probe in the background then read the whole object, and discarded it.
- **Fix:** If that probe had such a pause too, the worker downloads the item's payload and input, and holds them for the next batch. It also holds the verdict
  that one is missing or damaged. The same ten requests succeed in 8 s.
- **First attempt:** An object that two probes had found slow got the whole timeout, and used attempts after its deadline. At 0.8 s, that left the handler too little
  time: 6 of 20 `at_most_once` requests ended as `effect_unknown`. At 1.5 s, none of 6 ended in 150 s.
- **Cost:** Up to 256 MiB and one item per worker, a copy of what a batch uses, and one more download.
- **Limit:** A request must return to a worker that holds its content. On an idle pool of 12 that took 70 s, so 128 MiB are held for an hour and not for 5 min.
  A pause of 10 s is still an outage.
- **Tests:** `TestStoreThatPausesForLongerThanTheTimeoutStrandsNoItem`, `TestPrefetchedContentIsBoundedAndLastsForOneBatch`.
