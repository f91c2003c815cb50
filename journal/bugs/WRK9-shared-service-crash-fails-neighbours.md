# WRK9: a poison document failed healthy ones if workers shared a service

- **Found by** the workers tester.
- **Symptom:** 2 to 3 of 120 healthy documents ended as `attempts_exhausted`.
- **Cause:** A retry that was alone on its worker was taken to have crashed the service, but it restarted together with the poison document each time.
- **Fix:** The loss of a service uses no attempt if the retry of another lost request has overlapped with it on another worker. The request then runs apart from all such retries.
- **Test:** `TestPoisonDocumentFailsAloneIfWorkersShareAService`.
- **Cost:** A poison document can crash its service once more, and such requests run one at a time. Each shard does that by itself, so two shards can still overlap.
- **Failed attempt:** A flag in the request marked it. All workers leave at each crash, so the queue moved to another shard, presumably without the flag, and the script still failed. The attempt counts now decide.
