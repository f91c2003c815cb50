# NVH6: a wrong log value stopped a serving cell that had a slowly starting member

**Found by** the tester of the chart's fixes. The job `init` gave that member the wrong template, and the rolling update stopped a second one.

**Cause.** `findStoppedLogPods` spared only a running container beside a ready member. The fix of NOT5 introduced it.

**Fix.** It also spares a pod that is not running, has never restarted, and has the template of a ready member of its cell.

**Cost.** If only the new template lets such a pod start, delete it by hand.

**Test.** `TestStartingMemberOfAServingCellKeepsItsTemplate`.
