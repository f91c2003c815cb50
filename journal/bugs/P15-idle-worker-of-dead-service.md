# P15: an idle worker of a dead service stayed ready

- **Found by:** the deployment tester (`deployment/idle_worker_of_dead_service_is_ready`).
- **Symptom:** After 45 s the worker was still counted, and a request was accepted.
- **Cause:** Readiness was checked only before joining and after a failed call.
- **Fix:** An idle worker checks every 5 s. A batch that arrives cancels the check.
- **Failed attempt:** Leaving after one failed check. A single status 429 then took out a stage's only worker, so three must fail.
- **Cost:** One readiness call every 5 s from each idle worker.
- **Test:** `TestIdleReplicaLeavesWhenItsServiceStops`, `TestIdleReplicaStaysAfterOneFailedCheck`.
