# NVH3: the full stop from the released chart gave a backlog empty payloads

**Found by** the tester of the chart's fixes. The new values removed `ignores_payload`, and 54 of 60 requests succeeded with the result of an empty payload.

**Cause.** The released Secret has no `stages.pb`, so `checkRecordedStages` compared with nothing.

**Fix.** Without that record, the job refuses the workers of a stage that had `ignores_payload` in `first-chain.pb` and lacks it now.

**Cost.** A cluster that removed the key earlier must start once without that stage's workers. Asking for the key's return would be unsafe for them.

**Open** for a key that was set after the first install (`TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayloadOfALaterUpgrade`), and for `batch_by`. Only the stopped log has those settings. Workers cannot wait for the job `apply`, since under `--wait` it waits for them.

**Test.** `TestStoppedClusterOfAnEarlierReleaseKeepsIgnoresPayload`.
