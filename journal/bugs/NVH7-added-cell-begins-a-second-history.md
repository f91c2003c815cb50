# NVH7: a cell that was added again with one claim kept lost accepted requests

**Found by.** The tester of NOT1's fix, which caused it.

**Symptom.** Four of five claims were deleted after a failed raise, and the fifth attached late in the next. Once that member led, 45 to 52 of 200 succeeded requests read `not_found`.

**Cause.** New permits let four members begin a second history with the same first entry and terms. Raft took the kept log for a prefix of it.

**Fix.** That part of NOT1's fix is undone: a cell gets permits only once, as in 2752578e, unless the operator removes its first entry from the Secret.

**Tests.** `TestOnlyAnUnregisteredCellCanBeAbandoned`. The script was not run again: it needs the second raise to succeed.

**Cost.** NOT1 is partly open again.
