# NIR3: appended rows inherited another import's cancellation

**Found by.** The tester of NLS1's fix, which caused it.

**Symptom.** None of 100 appended rows ran, because a cancelled import with a deleted manifest had them.

**Cause.** `copyRecords` copied `cancelled`. A new manifest with those rows continued the cancelled import.

**Fix.** A cancelled record is not copied, and an import that has one is not continued from another path.

**Test.** `TestRowsOfACancelledImportRunInAnother`.

**Cost.** A moved source with a cancelled document gets a new ID.
