# AE6: one small document hid a cold stage's demand

Found by the tester of the admission fixes, as a remainder of AD1. After one document of 20 ms, two requests per second of 2 s each desired one replica for 40 s.

- **Cause.** The least run time per item never expired.
- **Fix.** It covers the last intervals that completed an item, one more than there are workers, so that not all of them loaded a model. The same script desires 5 after 8 s.
- **Cost.** That many slow batches in a row raise the estimate, to at most four times the workers plus headroom.
- **Second cause.** A cold stage counted only admitted requests, because gateways report no refused work for guessed costs. Once the excess was refused, the estimate fell from 5 to 2.
- **Second fix.** `Demand.refused_visits` reports the number of refused requests. An earlier gateway omits it. Reporting guessed work instead would have raised the held peak at the moment when the stage becomes warm.
- **Limit.** Frequent small documents can still hide large ones until the stage is warm.
- **Tests.** `TestColdStageForgetsAnEarlySmallDocument`, `TestColdStageCountsRefusedRequests`, `TestColdModelReportsRefusedRequestsWithoutTheirWork`.
