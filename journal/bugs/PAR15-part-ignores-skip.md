# PAR15: after a reordering, a part runs the stage that it has skipped

**Found by.** The parts tester.

**Symptom.** A stage was moved behind the join. A waiting part that skipped to the join then ran that `at_most_once` stage.

**Cause.** A part's route ends before the join, so the join was a target outside the route, for which the present order applies.

**Fix.** A part's accept lists the rest of its parent's route, and a skip is resolved on both. A leader builds that accept anew in each term, so it covers the parts of an earlier release.

**Cost.** A few bytes in each part's accept.

**Test.** `TestPartKeepsItsSkipToTheJoinAfterAReordering`.
