# NIS3: identical `PayloadReader`s of a bulk call used `max_rate`

**Found by.** The tester of NIR4's fix, which left this regression.

**Symptom.** In Go, 58 of 80 keys that a call had twice got a refusal although they ran.

**Cause.** `hasSameContent` compared the readers' pointers, so the second request waited for the first and found no call to join.

**Fix.** It compares the bytes, also between a reader and a `Payload`.

**Tests.** `TestBulkComparesTheContentOfPayloadReaders`.

**Cost.** Readers with the same key and size are read up to their first difference before the call sends anything.
