# LIM2: the byte budget does not hold with many streams

**Found by.** The limits tester.

**Symptom.** The outputs of 1,000 streams took 7 GB, and 90% of a reserved stream was refused.

**Cause.** Each stream could keep 1/128 of the budget at each stage, however full that was.

**Fix.** All streams of a tier share that allowance. The limit of a stream falls to 0 while 1/16 of the budget is still free, besides what admission charges for each request.

**What failed.** With 1/10 kept free, one full queue left no room for another stream. With 1/16 alone, the overhead of 30,000 requests took it, and 22% of the reserved stream was refused. Without the earlier inventory, `TestFullByteBudgetUnderFaults` drained too slowly.

**Cost.** A field in the probe. A full budget admits fewer outputs in each round, so an inventory that sends a request again for its dropped output brings the next one forward.

**Tests.** `TestOutputsOfManyStreamsStayWithinTheByteBudget`, `TestHostSharesTheAllowanceOfAStageAmongItsStreams`.
