# DSH8: a worker whose handler was down was reported as missing

**Found by.** The dashboard tester.

**Symptom.** The dashboard advised restarting a worker that ran. After SIGTERM it stayed missing until `vireo node forget`.

**Cause.** A worker without a ready slot closed its links, and began a new session once a handler was ready. It looked dead meanwhile, and had no link on which to announce a drain.

**Fix.** It keeps its links and reports all slots as unavailable, as it already did for some. That removes the second session, and the inheritance of intents. Such a worker has `STATE_UNREADY`, with a warning on the dashboard.

**Tests.** `TestIdleReplicaLeavesWhenItsServiceStops`, `TestWorkerListIsSentAfterAChangeAndKeepsDepartures`, `TestWorkerWhoseHandlerIsDownIsUnreadyUntilItDrains`.

**Cost and limits.** A new value of `NodeStatus.State`. A worker still connects only once a handler has been ready,
so one that is killed and restarts with its handler down stays missing. So does one that is stopped while it reaches no host.
