# USR11: `import status` overstated the rate

**Found by.** The tester who followed the user documentation.

**Symptom.** 104/s for a stage that completed 10/s.

**Cause.** The sample from before the first reads was dropped only if a report fell inside them.

**Fix.** The end of those reads drops it too.

**Tests.** `TestStatusOmitsEarlierOutcomesFromTheRate`.
