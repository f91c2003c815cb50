# NIR4: identical requests of a bulk call used `max_rate`

**Found by.** The tester of SDK15's fix, which caused it.

**Symptom.** Of 80 keys that a call had twice, 57 got a refusal although they ran, in all SDKs and over HTTP.

**Cause.** The second request waited for the answer to the first, so it found no open call to join.

**Fix.** The gateway answers a request with the content of its key's accepted one as a duplicate, without a submission. Python and TypeScript send both in one body again. Go, which has no bulk body, sends identical ones together.

**Tests.** `TestBulkSubmitsTheSameContentOfAKeyOnce`, `TestBulkSendsIdenticalRequestsTogetherAndRefusesNoneOfAKeyInDoubt`, and "sends the requests of a key together and in order" in Python and TypeScript.

**Cost.** None.
