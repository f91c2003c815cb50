# FOL12: `vireo submit --key ""` generated a key

**Found by** the tester who followed up other testers' leads. Three equal commands ran an `at_most_once` stage three times.

**Cause.** The command did not tell an empty key from an absent one.

**Fix.** It rejects the empty flag, as Python and TypeScript do. In Go, an empty `Request.Key` is the documented way to get a generated one.

**Cost.** None.

**Test.** `TestSubmitRejectsAnEmptyKey`.
