# NCL6: a worker that could not reach the store kept getting large requests

**Found by.** The tester of clients and connectors.

**Symptom.** The store rejected the key of one of four workers. 8 of 60 uploads were late beside idle workers, and at an `at_most_once` stage 14 of 60 ended as `effect_unknown`.

**Cause.** Only the worker knew of its outage, and it cannot tell that from one of the whole store, in which it must keep serving small requests.

**Fix.** Workers report their outages and their successful transfers to their hosts. A worker with an outage gets no batch once a usable worker of its pool has since made the kind of transfer that it cannot.
Only a probe that depends on no object counts as an outage ([NDH2](NDH2-denied-listings-exclude-workers.md)). In the tester's runs no request was late, and one ended in doubt.

**Tests.** `TestWorkerWhoseKeyIsRevokedGetsNoMoreRequests`, `TestWorkerWithoutTheStoreGetsNoBatchOnceAnotherHasUsedIt`, `TestOnlyAFailureThatNoObjectCausesIsReportedAsAnOutage`.

**Rejected.** Excluding a worker while any other has no outage: one postponed request would visit and exclude the workers in turn. Counting failed reads: one unreadable object would do the same.

**Cost and limits.** The message `FromWorker.store_access`, at most 20 a second on each link of a worker that uses the store. An excluded worker serves no small requests either.
The outputs that revealed the outage are still lost at an `at_most_once` stage ([KN11](KN11-store-outage-loses-at-most-once-output.md)). A worker that can list and write but not read stays. One that was alone in its shard stayed until [NCP1's fix](NCP1-worker-without-store-strands-upload.md).
