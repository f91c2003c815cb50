# N10: a lower `max_rate` refused everything

Found by the tester of known issues. That lasted for 32 s.

- **Cause.** The bucket kept its old level.
- **Fix.** The level is limited to the present size.
- **Cost.** None.
- **Tests.** `TestLoweredMaxRateAppliesAtOnce`.
