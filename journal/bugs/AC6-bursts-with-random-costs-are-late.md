# AC6: bursts with random costs are accepted and late

Found by the tester of the admission fixes, on two stages of two workers with exponential costs. Of bursts above the capacity, 2 to 20% of the accepted requests are late. 05b570c had none late, but served under half as many.

- **Cause.** Not traced. The reserve for the model's errors ignores the variance of the costs. With the fixed reserve of 30% before AB6, 1 to 5% were late.
- **Partial fix.** The reserve includes 2.33 standard deviations of the backlog's run time. Four runs then had 0, 0, 1.1% and 2.3% late, with 321 to 381 on time.
- **Failed attempt.** With three deviations, one run of four still had 2% late, and a tight stream of the autoscaler's test was refused.
- **Open.** A late burst had up to 100 requests admitted instead of about 70, so the learned mean cost is probably too low at times.
- **Test.** `repeated_bursts_are_late.py`, an expected failure.
