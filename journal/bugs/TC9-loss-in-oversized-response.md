# TC9: a connection that ended inside an oversized response used an attempt

**Found.** By the tester of the stage fixes.

**Cause.** Every error of the response's filter counted as an invalid response.

**Fix.** An error of the connection is a lost service. [ST4](ST4-oversized-output-fails-batch.md) has the attempts and the cost.

**Test.** `TestConnectionThatEndsInAnOversizeResultIsALostService`.
