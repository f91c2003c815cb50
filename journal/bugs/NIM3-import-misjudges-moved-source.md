# NIM3: an unrelated source counted as moved, and a moved one did not (NIM8)

**Found by.** The tester of the fixes of the import.

**Symptom.** One shared row joined two imports, and a cancel ended both. A moved source without its first 1,024 files ran twice. Both come from the fix of USR6.

**Cause.** The majority was taken among the shared keys of the first 1,024 stored documents.

**Fix.** Most keys of either side must be shared, over the whole list.

**Tests.** `TestSourceHasMovedOnlyIfMostOfItsKeysAreShared`.

**Cost.** A new import loads up to 16 earlier ones whose sources are gone.
