# AB5: refusals outlasted repeated pauses

Found by the tester of the admission fixes. A reserved stream was refused for up to 16 s after the last pause of its workers.

- **Cause.** A pause during the recovery set the ceiling of K10 near the rate of probes, and only time raised it.
- **Fix.** A trial whose requests are about as fast as the stream's fastest raises the rate by 40%, even above the ceiling. The first delayed trial restores the ceiling. From 3 s after the last pause, the script has 0 to 10 refusals instead of 105.
- **Cost.** In the unit test of a lasting shortage, 2.8% are late instead of 2.6%. A stream whose batches use most of its deadline recovers as slowly as before.
- **Tests.** `TestRefusalsEndSoonAfterRepeatedPeriodsOfLateness`.
