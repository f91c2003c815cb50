# Which tests check the promises

[The manual](../docs/guarantees.md) names one or two tests for each promise. These are the other checks, and the failures of similar systems that have a test.

## How they are checked

| check | what it runs | command |
| --- | --- | --- |
| The audit | HTTP and SDK clients and stages in all four modes, on real processes. Leaders, gateways and workers are killed, paused, cut off and drained; leaders are wiped and rolled back; all nodes are killed together; leadership transfers are interrupted; the cluster idles, restarts with `fail_late`, and changes a retention | `go test ./integration/audit` |
| A longer audit | More chains, faults and cells, and dedicated dispatchers | `go test ./integration/audit -run TestPromisesHold -timeout 1h -seeds 1,2,3 -rounds 5 -rate 1000 -cells 2 -dispatchers 4` |
| Faults of dispatchers alone | The audit with slow `at_most_once` handlers. Only a handler may cause `effect_unknown` | `go test ./integration/audit -run LeaveNoEffectInDoubt -intent-faults 12 -cells 2 -dispatchers 4` |
| An upgrade | The audit during an upgrade from each of the last three releases, or from `-previous-binary`: a full stop if the wire version differs, and otherwise restarts in random order | `go test ./integration/audit -run Upgrade` |
| The history checker | Every request of a benchmark, at full load. It shares no code with the audit; see benchmarking | `vireo bench --workload chaos` |
| The checker's mutants | Twelve deliberately broken builds, each of which the history checker must catch | `go test -tags mutation -run Mutant ./integration` |
| The dispatch simulation | Leaders, dispatchers and workers of one or several stages on a modelled log, with crashes, pauses, one-way network partitions, broken links and deposed leaders that run on. Requests must keep ending during a lasting network partition. Afterwards every request must end, the placement settle, and no node hold an item | `go test ./internal/core/dispatch/simulation -seeds 10000` |
| Its mutants | Deliberately broken builds of the protocol, each of which must violate a named rule | `go test -tags mutation -run DispatchMutants ./integration` |
| The model of added cells | Gateways that are stale without limit, deposed leaders that keep answering, and cells that log each change at different times | `go test ./internal/protocol/slot -seeds 10000`; its mutants: `go test -tags mutation -run CellMutants ./integration` |
| The log's simulation | Raft, recovery and the ledger with 1, 3 and 5 members, on disks that drop unsynced writes | `go test ./internal/storage/raftlog/simulation` |

The audit and the log's simulation are also tested against broken input or a broken build. Killing a process loses no unsynced
write, so of these only the log's simulation tests power loss.

## Failures of similar systems

| must not happen | test |
| --- | --- |
| The first request after a lull runs alone, or waits for a batch | `TestIdleCellRunsALoneRequestAtOnceAndABurstAsOneBatch` |
| Abandoned calls leak slots | `TestAbandonedCallsReleaseEverything` |
| One odd input breaks prediction, or fails its batch | `TestExtremeRequestsDoNotDisturbOthers`, `TestBadItemAffectsOnlyItself`, `TestOnlyPoisonDocumentsFail` |
| Urgent work or a timer waits behind a giant or stuck batch | `TestUrgentRequestsPassAGiantDocument`, `TestBatchTimeoutEndsRunWhileTheHandlerHangs` |
| Work piles up, or is lost, in front of a slow stage | `TestSlowStageCausesRefusalsAndNoGrowingQueue`, `TestByteBudgetCountsFromTheDemand` |
| A full inner queue leaves calls hanging | `TestQueueOverflowClosesTheLinkWithoutBlocking`, `TestReadsBeyondTheLookupWindowWaitTheirTurn`, `TestClientThatStopsReadingIsDisconnected` |
| Goodput collapses in overload, or predictions turn negative | `TestGoodputStaysNearCapacityUnderOverload`, `TestPredictionsAreFiniteAndPositiveOnDegenerateSamples` |
| A batch limit counts calls instead of work | `TestBatchIsLimitedByPredictedTime`, `TestBatchIsLimitedByBytes` |
| An impossible request is accepted, or an overrun is not flagged | `TestRefusalsNameTheirCause`, `TestSurpriseOverrunIsMarkedLate` |
| A dead replica gets work, or its loss causes a herd | `TestLostBatchIsRetriedOrFailedByEffectMode`, `TestCrashOfOneReplicaIn200CausesNoHerd` |
| Counters drift, or requests vanish between queues | the audit's final status check, `TestEveryRequestEndsOnceUnderRandomFaults`, `TestGrantOfAnEarlierTermIsIgnored` |
| A connected but silent replica keeps its work, or a healed one stays out | `TestSilentWorkerIsHedgedAndUsedAgainOnceItAnswers`, `TestStragglerIsTakenOutAndRampsBackIn` |
| Retries multiply an overload | `TestOverloadIsNotAmplified`, `TestSlowdownOfAWholeStageAddsFewHedges` |
| One tenant starves the others, or bulk work starves | `TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart`, `TestLateRequestProgressesWhileTheStageIsSaturated` |
| Power loss or a membership change loses an accept, also with one member | `TestRandomFaults`, `TestRestartWaitsForVoterOfUncommittedMembership` |
| A node serves from a damaged file | `TestFlippedBitIsDetectedBeforeTheLastFrame`, `TestDamagedFileGivesAnErrorOrTheRightState`, `TestDamagedStreamIsRefused` |
| A dropped proposal blocks its key, or a lost reply causes a second write | `TestLeaderChangeAnswersEveryOpenCall`, `TestSDKGetsTheOriginalOutcomeAfterALostReply` |
| Keys are forgotten at a restart, or fill the memory | `TestKeysSurviveCompactionSnapshotAndRestart`, `TestStateLevelsOffUnderEndlessNewKeys` |
| An empty or old disk votes, or crash-loops | `TestWipedNodeRejoinsByItself`, `TestEmptyDirectoriesNeverFormACell`, `TestLostMajorityNeedsForcedRecovery` |
| Members differ after a crash | `TestCrashAtEveryWriteLeavesTheStateOfTheDurableIndex` |
| A snapshot causes an election, or a dead member grows the log | `TestSnapshotCausesNoElection`, `TestDeadMemberCannotGrowTheLogAndReturnsBySnapshot` |
| A leader change leaves callers waiting, or shows `unknown` as `refused` | `TestLeaderWithoutQuorumAnswersItsWaiters`, `TestLostProposalIsUnknownAndNeverRefused` |
| A paused leader serves a stale read | `TestPausedLeaderServesNoStaleRead` |
| A paused worker wakes up and adds a second effect | `TestPausedWorkerAddsNoSecondEffectOrResult`, `TestClaimTakesTheWorkerOnceItIsIdle` |

## Further tests

| promises | tests and rules that the manual does not name |
| --- | --- |
| P1: an accepted request gets exactly one outcome | the history checker's `request_id_reused`; `TestRandomFaults`, `TestPowerLossKeepsEveryAcknowledgedFrame`, `TestOldOrEmptyDiskCannotOutvoteCommittedEntry`, `TestPausedLeaderServesNoStaleRead`, `TestSparesReplaceEveryMemberUnderLoad`, `TestOutboxRepeatsWhatIsNotAcknowledgedInOrder`, `TestRequestInItsLastRetryIsResentAsPromptlyAsAnyOther`, `TestHandlerThatIsUnavailableAgainAfterItsRecoveryDeclinesItsBatch`, `TestChangedRouteAppliesToNewRequestsOnly`, `TestInvalidResultNeverBecomesTheOutcome`, `TestResultCountsOnlyOnTheLinkOfItsBatch`, `TestActiveShardIsReplacedOnlyForACause`, `TestStageHoldsOneCopyOfARequest`; the dispatch simulation's `no_outcome`, `second_outcome`, `mixed_executions` |
| Keys, resends and retention | `TestKeyNamesOneRequestBeforeItsCommitAndAfterARestart`, `TestKeysSurviveCompactionSnapshotAndRestart`, `TestHashContentCoversPayloadSizeAndTypeOnly`, `TestContentHashCoversOptionsInAnyOrder`, `TestFinishedHotKeyNeedsNoCreditUntilItHasExpired`, `TestOtherContentDoesNotJoin`, `TestMarkedResendNeedsNoCreditAndIsNeverRefused`, `TestClockAnchor`, `TestFullDiskIsSignalledAndForgetsNoKey`, `TestHeldAttemptOfAFastClockDoesNotRunAgainAfterTheRetentionIsLowered`, `TestAbsentKeyIsAcceptedOnlyNearItsFirstSentTime`, `TestShortRetentionRequiresASendTime`, `TestResendIsNotAcceptedOnceItsFirstAttemptMayHaveExpired`, `TestResendFromBeforeARetentionIncreaseGetsThePreviousRetention`, `TestResendIsAcceptedOnlyWithTheTimeOfItsFirstAttempt`, `TestAgeOfASubmissionIncludesItsDelayInTheLink`, `TestRefusalSaysThatItsKeyWasNotChecked`, `TestResumedCallNeverGetsTheOutcomeOfALaterRequestWithItsKey` |
| P2: what does not fit is refused at once | `TestGrantExpiresFromItsDemandNotItsArrival`, `TestPlannedHandoverRefusesNothing`, `TestFloodOfOneStreamLeavesTheOthersOnTimeFromItsStart`, `TestBurstGetsOneBucketOfMaxRate`, `TestLateStreamIsRefusedUntilItIsOnTimeAgain` |
| P3: a late result is flagged | `TestDeliveryIsLateUnlessProvenOnTime`, `TestOutcomeThatBecomesLateBeforeItsWriteIsFlagged`, `TestMarginMovesTheVerdictBeforeTheDeadline`, `TestOutcomeIsLateIfEitherClockHasPassedTheDeadline`, `TestSDKProvesItsOwnRequestOnTimeAfterARestartOfTheCell`, `TestHandshakeCountsForLateFlagsAndSchedulingButNotForFailLate`, `TestDeadlineThatPassesWhileTheCellIsDownStaysPassedAfterAFailover`, `TestWebhookCountsTheWaitOfACallInAPausedGateway`, `TestArrivalTimeIncludesTheWaitInTheListenQueueAndTheSocket`, `TestRequestThatWaitedForAPausedLeaderCompletesLate`, `TestPipelinedRequestIsNotDatedByALaterOne`, `TestSlowHandshakeCountsForADistantClient`, `TestOnTimeResponseThatHasNotLeftAtItsDeadlineIsReset`, `TestStoredOutcomeIsLateOnceTheLogClockHasPassedItsDeadline`, `TestUnacknowledgedMessageIsAbortedAtItsDeadline`, `TestOutcomeWhoseCommitPassesItsDeadlineIsDeliveredLate` |
| P4: no side effect is applied twice | `TestPausedWorkerAddsNoSecondEffectOrResult`, `TestFeedIsNeverTrimmedPastASink`, `TestEachEffectIsStoredOnceWhileSinksLeaderAndDatabaseCrash`, `TestIdempotentStageGetsTheSameInputInTheNextTerm`, `TestAtMostOnceStageIsNotRepeatedAfterAFailover`, `TestAtMostOnceBatchInDoubtIsNeverSentAgain`, `TestIntentIsRevokedUnlessItsBatchRuns`, `TestFailureFromAHostYieldsToTheWorkerThatRunsTheBatch`, `TestPoisonDocumentsUseNoAttemptOfOtherSlots`, `TestHungHandlerLetsTheOtherSlotsFinish`, `TestMixedWorkersKeepEffectsUnderFaults`, `TestPoisonDocumentFailsAloneAtItsLaterStage`, `TestListedStatusRepeatsAnAtMostOnceCall`; the dispatch simulation's `effect_twice`, `needless_doubt`, `uncommitted_input`, `no_intent`, `mixed_executions`, `wrong_effects`, `attempts_without_runs` |
| Retries | `TestOneCommandRetries500FailuresWhileLeadersAreKilled`, `TestRetryResumesInsideAGroup`, `TestFailureFromALostEndOfTheLogIsNotListed`, `TestGenerationsSurviveForcedRecoveries`, `TestObjectsAndTheKeyLastUntilTheNewestGenerationExpires`, `TestRestoredClusterRetriesFromTheBackupsObjects` |
| Cancellation | the dispatch simulation's `hidden_effect`, `run_after_abort`, `wrong_effects` |
| `fail_late` | `TestRequestThatExpiresDuringAPauseOfItsWorkerIsNotStarted`, `TestOutageWithARebootOfAllMembersCountsIfAMajorityOfWallClocksShowIt`, `TestWallClocksCountAnOutageAsFarAsAMajorityConfirmsIt`, `TestRestoredMemberOnAnotherMachineCountsTheWallTimeSinceTheBackup`, `TestResultThatDoesNotFitTheDiskKeepsTheEffectsOfEarlierStages`; the dispatch simulation's `failure_without_cause`, `late_start`, `lost_effects`, `mixed_executions` |
| P5: 99% on time | `TestEveryPolicyHoldsWithRoomToSpare`, `TestReferenceHoldsNearItsMinimum` |
| Operation and security | `TestStoppingMemberMovesItsStageAndAwaitsAnAtMostOnceBatch`, `TestSuccessorTakesTheResultOfABatchThatStartedBeforeItsTerm`, `TestRefusalByOneCellChangesNoCell`, `TestRepeatingAnInterruptedUpdateCompletesIt`, `TestAcceptedRequestsKeepTheirRouteThroughAStageChange`, `TestStageChanges`, `TestCanariesUnderFaults`, `TestKeysKeepTheirRequestsWhenACellIsAdded`, `TestModelAcceptsNoKeyTwiceAndLosesNone`, `TestSilentPartitionLeavesTheOtherOnTime`, `TestFormerMembersExitOnceTheyReachTheRecoveredNode`, `TestFormerMembersDispatchNoStageOfAnotherCell`, `TestRunningGatewayLeavesTheFormerMembersWhenItsTopologyChanges`, `TestRunningNodesReturnToTheFormerMembersWithTheirTopology`, `TestLogFromBeforeAForcedRecoveryRemovesNoObject`, `TestRecoverRefusesACellCountThatOmitsARunningPartition`, `TestRecoveryFromFilesThatPredateAStoppedCellRunsNoneOfItsKeysAgain`, `TestRecoveredCellDeniesNoKeyOfACellWhoseAdditionItHasLost`, `TestSinkStopsAtAFeedThatReusesTheOffsetsOfItsRows`, `TestSinkContinuesAtTheOffsetOfAnEarlierRelease`, `TestCellOfTheFirstReleaseRestartsWithEverything`, `TestBackupOfThePreviousReleaseIsRestoredWhole`, `TestPreviousReleaseRefusesWhatThisOneHasWritten`, `TestEntriesAndStateOfAHigherFeatureLevelAreRefused`, `TestUnknownFormatVersionIsRefused`, `TestUpLeavesNoChildAndReopensItsData`, `TestDamagedRecordThatNobodyReadsFailsTheLedger`, `TestExpiredDocumentLeavesAVersionedBucket`, `TestQuietCellErasesOldEntries`; the dispatch simulation's `repeated_execution` |
