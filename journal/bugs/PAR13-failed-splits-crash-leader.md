# PAR13: split requests that fail together crash each leader

**Found by.** The parts tester.

**Symptom.** In a stream with `keep_failed`, 24 requests with 3 MB of finished parts each failed at once. Every leader panicked with a proposal of 68 MB, and its successor proposed the same.

**Cause.** The size of a completion was a sum of fields that omitted the resume point's list of parts. The entry therefore never reached the size that closes it.

**Fix.** A failure, a resume point and a `FailureRetention` count with their encoding. An entry then has at most 1 MiB and one record, and the largest record has a kept list of 16 MiB.
Nothing wrong had been logged, so a cell in that loop recovers from its own disks.

**Cost.** None.

**Test.** `TestRecordsAreChargedByTheirEncoding`.
