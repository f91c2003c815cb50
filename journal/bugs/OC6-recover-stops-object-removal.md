# OC6: after `vireo recover`, log nodes that may only list and delete removed no object

**Found by** the tester of the operator's tools: objects remained 20 s after a retention of 2 s.

**Cause.** N2's fix writes a marker before each sweep of a recovered cell, and ended the sweep if it could not.

**Fix.** The marker only stops other logs, so the sweep continues without it, and logs a warning. The manual asks for the permission to write the markers.

**Cost.** Without that permission the cell lacks N2's protection, as in 05b570c. No signal that needs only list and delete was found.

**Test.** `TestRecoveredLogRemovesObjectsWithoutPermissionToWrite`.
