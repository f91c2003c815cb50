# NIM7: a long path in another Unicode form ran twice at the second repetition

**Found by.** The tester of the fixes of the import.

**Symptom.** 10 runs became 20.

**Cause.** The stored document had the former key and the new path, so its key no longer looked derived.

**Fix.** A key counts as derived from either form of its path.

**Tests.** `TestAnotherUnicodeFormOfAPathIsTheSameDocument`.
