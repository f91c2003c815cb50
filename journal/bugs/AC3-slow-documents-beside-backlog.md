# AC3: slow documents get a stream refused beside a backlog

**Found.** By the tester of the admission fixes: 297 to 659 of 1,000 reserved requests were refused.

**Cause.** The exception that had been built for AB3 did not apply while any stream had a queue.

**Fix.** None: that exception was undone, since a stream whose accepted requests keep ending late must be refused whatever the cause. [AB3](AB3-slow-documents-throttle-stream.md) has the attempts and the cost.

**Test.** `TestSlowDocumentsLimitTheirStreamWithOrWithoutAQueue`.
