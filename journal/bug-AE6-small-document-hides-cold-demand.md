# AE6: one small document hid a cold stage's demand

Found by the tester of the admission fixes, as a remainder of AD1. After one document of 20 ms, two requests per second of 2 s each desired one replica for 40 s.

- **Cause.** The least run time per item never expired.
- **Fix.** It covers the last intervals that completed an item, one more than there are workers, so that not all of them loaded a model. The same script desires 5 after 8 s.
- **Cost.** That many slow batches in a row raise the estimate, to at most four times the workers plus headroom.
- **Open.** A cold stage counts only admitted requests, because gateways report no refused work for guessed costs. Once the excess is refused, the estimate falls from 5 to 2. No fix was tried. Frequent small documents can still hide large ones until the stage is warm.
- **Tests.** `TestColdStageForgetsAnEarlySmallDocument`, and `refusals_hide_cold_demand.py`, an expected failure.
