# AE3: a short pause got a later import refused

Found by the tester of the admission fixes, as a regression of the efficiency of K11. Up to 239 of 1,000 requests with a deadline of 30 s were refused, 8 s after a pause of 0.7 s.

- **Cause.** A class that was added during the pause copied the efficiency of a tight class, a mean over 0.3 s, and kept it for its own time constant of 35 s.
- **Fix.** A new class starts with an efficiency of 1.
- **Cost.** At a stage that is always slower than its model, a new class has to measure that itself.
- **Test.** `TestAddedClassDoesNotInheritAPauseFromATightClass`.
