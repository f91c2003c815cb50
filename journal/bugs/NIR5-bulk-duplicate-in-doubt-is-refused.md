# NIR5: a bulk request was refused while an identical one was in doubt

**Found by.** The tester of SDK15's fix, which caused it.

**Symptom.** During an outage, Go and Python answered `unknown` and `refused`, and the key ran. Eight resends of one key took 49 s in Go, not 6 s.

**Cause.** The SDKs started each request of a key after the end of the one before, as a call of its own.

**Fix.** That of [NIR4](NIR4-bulk-duplicates-use-max-rate.md). In Go and the gateway, a request with other content also shares an `unknown` without being sent, so a key has one timeout. Sharing a refusal too caused [NIS4](NIS4-bulk-inherits-refusal.md).

**Tests.** Those of NIR4, and `test_bulk_resends_the_requests_of_a_key_in_order` in Python.

**Cost.** In Go, a request with other content waits for all first requests of the call.
