# NCA7 (open): under a lasting rate limit, accepted requests end late instead of being refused

- **Found by** the developer of the fix for NCA1, with a load script of the tester of the capacity fixes.
- **Symptom:** With 35 requests/s, a limit of 25/s and a deadline of 500 ms, 113 to 144 of 420 end late or as `attempts_exhausted`. At 2752578e, 1 to 13 did, and more were refused.
- **Cause (by reading):** Since [BKG2](BKG2-deferred-documents-stop-backlog.md), a repeated deferral pauses a worker only for deferred requests. New requests then take the service's calls, and admission sees idle workers.
- **Not fixed:** Undoing that would let one deferred document stop its stream until its deadline again. Untried: let a repeated deferral pause the worker for all requests while others of the stream succeed after a deferral, and the delay is short.
- **Test:** `integration/knownissues/testdata/bugs/workers/rate_limit_makes_accepted_requests_late.py`, expected to fail.
