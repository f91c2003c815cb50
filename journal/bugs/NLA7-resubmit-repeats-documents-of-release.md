# NLA7: `--resubmit changed` repeated unchanged documents that release 2752578e had sent

**Found by.** The tester of the later fixes.

**Symptom.** After their paths had changed, 19 of 19 ran twice. It is the rest of NIM2.

**Cause.** Their records have no fingerprint, so nothing verified the provisional mark.

**Fix.** When such a row changes, its former row gives the fingerprint. If the former file is gone, the document stays `changed`, is not resubmitted, and `failures` says to give it a new key or to remove it.

**Tests.** `TestRecordWithoutFingerprintIsResubmittedOnlyIfItsContentDiffers`.
