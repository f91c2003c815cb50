# Two shards take an at_most_once worker from each other

Found by reading the code. With commits of 300 ms, two shards that did not reach each other ran no batch on their only worker.

- **Cause.** Each claimed the worker back after 100 ms, before the other had its intents.
- **Fix.** At an `at_most_once` stage, a shard waits twice the commit delay in addition, up to 2 s.
- **Cost.** That wait, for a shard that has just lost a worker.
- **Tests.** `TestTwoShardsShareOneAtMostOnceWorkerWhileCommitsAreSlow`.
