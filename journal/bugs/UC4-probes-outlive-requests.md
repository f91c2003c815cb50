# UC4: a worker kept downloading the payloads of finished requests

- **Found by** a tester, with a proxy that cuts each download: 781 downloads in 10 s for 20 cancelled requests.
- **Cause:** the fix of CC11 probed each failed object every 250 ms until it was readable or gone.
- **Fix:** the interval doubles up to 8 s, and the probes end once no batch has needed the object for 5 min. A worker does not learn of outcomes.
- **Cost:** such an object is read up to 8 s later after a recovery.
- **Test:** `TestProbesOfAnObjectBackOffAndEnd`.
