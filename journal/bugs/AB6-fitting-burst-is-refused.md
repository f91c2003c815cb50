# AB6: an idle cluster refused a burst that fitted

Found by the tester of the admission fixes. 24 of 170 requests were refused, which needed 8.5 s of their 10 s.

- **Cause.** The fix of K11 kept 30% of every slack for errors of the model.
- **Fix.** The reserve is 5%, plus one batch, the lag of the reports and the utilization by other classes, up to 30%.
- **Failed attempts.** With 10% plus that utilization alone, `on-time` failed on 6 of 37 tuning workloads instead of 4.
- **Cost.** Deadlines under about a second, and stages that other classes keep busy, still have the whole reserve.
- **Tests.** `TestIdleStageAdmitsABurstThatNeedsMostOfItsDeadline`.
