# A6: `max_rate` refused below its rate

Found by the admission tester. 127 of 200 requests were refused at a quarter of it.

- **Cause.** Its bucket held 40 ms.
- **Fix.** It holds one second, and none is refused.
- **Cost.** The first second after a silence may admit twice the rate.
- **Tests.** `TestMaxRateAdmitsOneSecondOfRequestsTogether`.
