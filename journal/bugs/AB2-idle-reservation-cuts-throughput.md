# AB2: an idle reservation halved a stage's throughput

Found by the tester of the admission fixes. On one worker at half of its capacity, 56% of a bulk stream were late or refused.

- **Cause.** The fix of A8 kept a worker on short batches, whatever that cost.
- **Fix.** If short batches cost over 10% of the stage's capacity, they apply only while the queue is short. The script has all requests on time, and so has that of A8.
- **Cost.** At a small pool with a long setup and a backlog, the first reserved request after 10 s of silence can wait for a full batch.
- **Tests.** `TestIdleReservedStreamTakesNoCapacityThatIsInUse`.
