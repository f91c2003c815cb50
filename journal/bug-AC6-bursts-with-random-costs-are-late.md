# AC6: bursts with random costs are accepted and late

Found by the tester of the admission fixes, on two stages of two workers with exponential costs. Of bursts above the capacity, 2 to 20% of the accepted requests are late. 05b570c had none late, but served under half as many.

- **Cause.** Not traced. The reserve for the model's errors ignores the variance of the costs. With the fixed reserve of 30% before AB6, 1 to 5% were late.
- **Open.** No fix was tried.
- **Test.** `repeated_bursts_are_late.py`, an expected failure.
