# AC5: a rare stage's queue kept growing beside a loose stream

Found by the tester of the admission fixes. One in 16 requests of a 3 s stream overloaded a stage, to which a stream of 1 h sent one request per 5 s. After 75 s, 74 s of work waited there.

- **Cause.** Queued work that the model has missed counts for each class in proportion to its slack. Beside 1 h, that is nearly nothing for 3 s. Why the model misses this work was not traced.
- **Fix.** The queued requests that outnumber the unfinished ones of looser classes are a lower bound of a class's backlog. The queue now peaks at about 13 s and then stays within 2 s, as without the loose stream.
- **Cost.** The stream is refused as it is without that neighbour: about two thirds of it in the script. The bound does nothing while the looser streams have more unfinished requests, anywhere on their routes, than the stage has queued.
- **Test.** `TestQueueBeyondTheLooserRequestsIsABacklogOfTheTighterClass`.

## Behind a large looser backlog

With 400 requests of the 1 h stream waiting at an earlier stage, 62 s and 68 s of work waited after 45 s, for one visit in 16 and in 32.
With K11's measured throughput, four runs had 0 to 7 s. `TestFloodIsOnTimeAtAStageThatIsSlowerThanPredicted` covers that mechanism.
