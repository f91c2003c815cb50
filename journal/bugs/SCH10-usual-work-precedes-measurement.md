# SCH10: a new stream with costly documents got a fraction of its reservation

- **Found by** the scheduling tester.
- **Symptom:** A stream that began with 100 documents of ten times the stage's usual cost had 21 to 29% refused a minute later, at 75% of its reserved rate.
- **Cause:** Its first 32 predictions set its usual work, before the model had measured any of its documents. Each later request counted as ten.
- **Fix:** The leader reports a stream as measured once its requests have finished in 32 separate intervals of 100 ms. A gateway then learns the usual work again, once per route,
  if the recent requests are unusual or it has seen under 64.
  A count of requests would not do, since the model learns from batches.
- **Failed attempt:** Learning it again for every stream replaced precise means by noisy ones: 1,639 refusals in `TestHeavyTailedDelaysDoNotOverloadTheFleet`, which allows 107.
- **Test:** `TestNewStreamsUsualWorkIsItsMeasuredCost`.
- **Cost:** A field in the grant. For its first 3 s or 32 results, such a stream's requests still count as several.
