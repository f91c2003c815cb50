# PUB7: a name in another Unicode form ran twice

**Found by.** The tester of the public interfaces.

**Symptom.** A manifest in NFD and then in NFC ran 10 of 10 files twice.

**Cause.** Either form opened the file, but the key followed the spelling.

**Fix.** A new key replaces a stored one that the source no longer lists and that has the same NFC form. Normalizing the keys themselves would have changed those of existing imports.

**Tests.** `TestAnotherUnicodeFormOfAPathIsTheSameDocument`.
