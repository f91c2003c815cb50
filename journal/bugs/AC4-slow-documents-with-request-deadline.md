# AC4: slow documents with a short `deadline_ms` get their stream refused

**Found.** By the tester of the admission fixes: about 460 of 1,000 requests were refused.

**Cause.** The exception that had been built for AB3 used the stream's deadline, and lateness the request's.

**Fix.** None: that exception was undone, and the refusals are the required behaviour. [AB3](AB3-slow-documents-throttle-stream.md) has the attempts and the cost.

**Test.** `TestSlowDocumentsLimitTheirStreamWithOrWithoutAQueue` covers the rule, with the stream's deadline.
