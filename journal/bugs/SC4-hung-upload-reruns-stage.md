# SC4: a hung upload reran its stage hundreds of times

- **Found by:** a developer, from the lead that a worker's reports during an upload could hide a hung object store. They cannot: the upload
  fails after 10 s without progress, and the reports end with it.
- **Symptom:** In that experiment one request ran 177 and 512 times in 21 s.
- **Cause:** While one worker waited for the store, another already knew of the outage. Each hedge on it was postponed at once, used no attempt,
  and was replaced.
- **Fix:** From the second hedge that uses no attempt, the interval doubles up to 6.4 s. The same experiment has 12 runs.
- **Cost:** A request on a frozen worker can wait that long after its hedges were deferred or declined.
- **Test:** `TestHedgesThatEndWithoutAnAttemptBackOff`.
