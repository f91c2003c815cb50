# K9: drain adds a run

Known from a run of `TestAttemptLimitSurvivesFailover` under load, which saw four runs at `max_attempts: 3`.

- **Cause.** A stopping host passed the items of every batch on after 1 s, so a longer attempt ran again and was not counted. The original run may instead have had a duplicate from a host that looked silent; duplicates still count separately.
- **Fix.** It passes on only the batches of a worker that answers no ping. It also waits for an `at_most_once` batch while it has no leader, where it used to exit after 2 s.
- **Cost.** A host stops only after its longest batch, which can take the stage's timeout. Its batches are not hedged meanwhile.
- **Tests.** `TestStoppingHostRepeatsABatchOnlyIfItsWorkerIsSilent`, `TestStoppingHostWithoutALeaderWaitsForItsAtMostOnceBatch`.

## The second cause

The test failed again under load. A pause of the dispatcher for 1.2 s during the third attempt gave four runs, with and without a drain of the leader.

- **Cause.** A leader sent again what no answering host had listed for 40 ms. A host that was silent for 150 ms, or had not greeted a new leader within
  100 ms, was not asked. The copy waited at the standby for the busy worker, and then repeated the last attempt.
- **Fix.** A request in its last retry waits up to 1 s for such a host. A stopping host does not pass one with a failed attempt on for a silent worker.
- **First attempt.** A host that is cut off from its workers never copied such a request either. `TestHostWithoutWorkers` then found no progress
  within 2 s, so it copies it after 0.4 s, by which time a paused worker is silent for every shard.
- **Second attempt.** Every request with a failed attempt waited 5 s. A tester showed that this broke the promise of a resend within about 1 s (TC4).
- **Cost.** Such a request loses up to 1 s if its dispatcher loses power, or crashes together with the leader.
- **Limit.** A request that is copied before its last retry, or in a longer stall, still counts the attempts of each copy, as the guarantees state. Ruling that out takes
  a committed intent before every run, which is `at_most_once`.
- **Tests.** `TestRequestWithAFailedAttemptOutlastsAStallOfAHost`, `TestShortSilenceOfAWorkerCausesNoCopyOfARequestWithAFailedAttempt`.

## A stall of over 1 s

It still gives a fourth run, as `storage/stall_repeats_last_attempt.py` shows. Any finite wait has a longer stall, and a longer wait makes
[SD2](SD2-last-retry-is-resent-late.md) worse; 5 s was tried above. The script is marked `race`, since on a busy machine the stage may not be on the paused dispatcher.

**Closed as a limit.** The wait of 1 s is removed, which fixes SD2. `max_attempts` counts failures, as its reference always said, and a stall of over 150 ms can add a run at a stage that may run twice anyway.
`TestAttemptLimitSurvivesFailover` therefore checks the attempt number of each run, and no longer an exact number of runs.
