# KN59: after a short delay, the overload margin kept refusing bursts that fitted

- **Found** in the simulator, with the dispatchers of `reference` throttled for 2 s. One bursting stream had 92.8% on time, against 96.9% without admission.
- **Cause:** A few refusals started the margin, whose own refusals raised it to a factor of 4.6. A burst was then refused behind a backlog of 11 ms, with a limit of 37 ms.
  The margin assumes that a short queue serves as many requests as a long one. That does not hold while looser requests have time to spare, and take the workers.
- **Fix:** It applies to a burst only at a saturated stage. That stream now has 96.4%.
- **Test:** `TestMarginAppliesToABurstOnlyAtASaturatedStage`.
- **Cost:** More of a burst is accepted and late. That run has 2,795 late and 1,454 refused requests, against 1,979 and 3,093.
