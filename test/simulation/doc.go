// Package simulation runs a whole cluster of real nodes on one thread, with a simulated clock, network, disks and
// object store. A seed determines the settings, the workload, the faults and the order of all tasks, so a failure
// replays exactly. docs/testing.md has the commands.
//
// # Random faults
//
// In TestRandomFaults, faults from the fault model overlap for 10 to 40 s, together with splits, joins, moves,
// decommissioning, compaction and garbage collection. Afterwards every session must accept a commit, every group must
// have three current voters, and the buffers must drain. A node may stop only after an injected I/O error, and its
// event loop may never read the disk.
//
// Clients use the product's router, and each node runs the product's request pipeline. A request takes one of three
// paths:
//
//   - Routed, the default: The Go SDK's router over simulated sockets, which can stall, break or lead to the wrong
//     node. In a third of the seeds, gateways forward the requests.
//   - Unary: A call at any node, as from HTTP, which that node forwards and retries.
//   - Probe: One attempt at the backend of a chosen node, such as a deposed leader.
//
// The history holds each attempt of a write. If the router reports a failure other than outcome_unknown, none of that
// call's attempts may take effect. Writes that one client starts for one session must take effect in call order.
//
// In half of the seeds, the Go SDK's writer objects also compete for short sessions with raw sequences, stops, deletes
// and TTLs. A writer's results must match its attempts, each session with a TTL must disappear and none early, and a
// restore must end every epoch.
//
// In 40% of the seeds, clients also issue, use and revoke tokens. No request that starts after a revocation may be
// served, also after a restore, and no request between the issue and the revocation may get unauthenticated.
//
// TestPoliciesUnderRandomFaults sets and releases nested holds and read-only policies beside the workload. No stat may
// see a forbidden change between the two calls, no write may be refused outside them, and the final usage must equal
// the messages.
//
// TestStepFaults runs a third as many seeds. It recognizes the steps of splits, moves and replacements in the Raft
// messages, starts faults directly before or after them, and delays the followers' applies.
//
// TestRandomFaultsAtRecoverySteps destroys two disks at a random step of the survivor's catch-up, with manifests in
// transit. It then injects a fault at a random PUT or disk operation of recover, and checks the history of a new
// workload.
//
// The AtPeakLoad tests give each of 5 nodes one core, on which packets and requests cost time. 100 clients commit 3,000
// times per second, and each commit has the cost of ten. The routers and the pipelines are the product's; only the
// sockets are modeled. A kill, a pause, half of a CPU or a burst may fail no commit, and an overload must keep the
// goodput. 8 s after each, the p99 must be within 1.5 times the earlier one. -v prints every second.
//
// # Tests of each promise
//
// The history check compares every recorded response with the promises of docs/guarantees.md. These checks and tests
// add to it. They are in this package, unless another is named.
//
//   - Durability: At each acknowledgment, the simulation counts the disks that wrote and synced the commit's bytes. It
//     also requires a published manifest for every entry that a replica discards.
//     TestCommitSurvivesPowerLossOfAllWithoutStore.
//   - Delivery to the bucket: The simulation exports the bucket at random instants and after the last flush. Each
//     export must be a state of the history, no older than the last flush or export.
//   - Atomicity: TestReplacementIsAtomicAndConditional.
//   - Visibility: Linearizability check. TestPausedLeaderServesNoStaleRead.
//   - Order: History check, with delayed and duplicated requests.
//     TestRetryIsDeduplicatedAcrossFlushSplitDeleteAndRestart.
//   - Explicit refusal: No refused message may ever be read. TestFullBufferAndFullDisksDrainAfterRestart.
//   - Deletion: The simulation also searches all objects and files for removed messages, their keys, metadata and
//     session IDs, under load too. TestDeletedSessionStaysDeletedAfterIndexLossAndRestore,
//     TestReplayNeverUndoesOrRepeatsDelete, TestErasureMeetsDeadlineDuringShortLeaderships,
//     TestErasureIsPendingWhileNodeIsStopped.
//   - Writers: History check, with competing writers in half of the seeds.
//     TestJumpOfAllClocksNeitherAdvancesNorStopsTTL; e2e: TestClosingTTLSizeAndTimesSurviveEveryCopy.
//   - Watches: The simulation's watchers run through all faults and resume from their cursors. The history check
//     verifies each page, and each watcher must end with the current state. TestIdleWatcherLeavesFailedLeader,
//     TestWatchersFollowSplitsAndLeaderChanges, TestWatchersLearnOfLostCommits.
//   - Tokens: The simulation, in 40% of the seeds. TestPausedLeaderAppliesNoCommitOfARevokedToken,
//     TestRecoveryFromStaleSurvivorRevivesNoToken; e2e: TestRestoreOfBackupRevivesNoToken.
//   - Operator mistakes: TestReplacingEachDiskAfterReadinessLosesNothing,
//     TestFlagsOfRestartedOrEmptiedNodesDeleteNothing, TestWrongStoreIsRefused (controller),
//     TestNodeOnCopyOfTheBucketExits (controller), TestOldDisksNeitherServeNorChangeBucket,
//     TestIntactThirdDiskKeepsUnflushedCommitsOfTwoOldDisks, TestCopiesOfAllDisksAreRefusedBesideRunningCluster,
//     TestIsolatedCopiesOfAllDisksDoNotStart, TestFramesOfCopyWithSameAddressDoNotDisturbOriginal,
//     TestRestoreBesideRunningClusterIsRefusedOrFencesIt, TestInitOnEmptiedBucketIsRefusedOrFencesOldCluster,
//     TestOldClusterThatStartsDuringStoreOutageIsFenced, TestFenceSurvivesPowerLossWithoutStoreOrSuccessor,
//     TestRestoreInterruptedAtEveryStoreCall, TestTwoRestoresAtOnceStartOneCluster,
//     TestRecoverSurvivesCrashAtEveryDiskOperation, TestRestoreRefusesMissingObjects,
//     TestEveryReaderReportsTheLossOfTheNewestManifest (e2e), TestRestoreOfCopyStopsNoNodeOfOriginal,
//     TestRecoverRefusesNodesThatAnswerThroughStore, TestRecoverRefusesDeposedLeader,
//     TestDeletedManifestIsPublishedAgainBeforeOlderOnesAreCollected, TestOlderCopyOfBucketIsReportedAndLeftUnchanged,
//     TestPartlyOutdatedCopyOfBucketReceivesNoFlush, TestFailoverToOutdatedBucketLosesNoCommit,
//     TestInputsOfLostReplacementAreKeptUntilItIsRebuilt (compaction).
//   - Versions after a restore: TestRecoverInvalidatesVersionsOfLostCommits,
//     TestNoVersionOfLostHistoryIsValidAfterRestores (e2e).
//   - Damage in the bucket: TestReadThatRacesWithTwoCollectionsIsNoDataLoss, TestScrubFindsDamageWithDefaultSettings,
//     TestDamagedObjectIsReportedAndStopsNoErasure, TestDamagedSessionsAreErased (compaction),
//     TestMergesContinueBesideDamage (compaction), TestErasureContinuesBesideDamageThatARestoredObjectUndoes
//     (compaction), TestRebuildTakesDamagedIndexFileFromOtherReplicas,
//     TestRestoreWithDamagedIndexServesNothingStaleAndStopsNoErasure (compaction),
//     TestEveryReaderReportsTheLossOfTheNewestManifest (e2e), TestVerifyNamesExactlyTheSessionsOfALostManifest
//     (bucket), TestExportAndVerifyNameTheSessionsOfADamagedObject (bucket),
//     TestDamagedIndexPageHidesFewSessionsAndUndoesNoDelete (bucket).
//   - Rejoin and combined faults: TestLateVoterKeepsCommitThatAnotherDiskHasLost,
//     TestRestartBesideDeadNodeNeedsNoOperator, TestRevokedExclusionIsNoEvidence,
//     TestHardRebootBesideDeadNodeNeedsNoOperator (e2e), TestLateThirdDiskKeepsAndReportsOverwrittenCommit,
//     TestCommitOnOldDisksDuringStoreOutageIsKeptAndReported.
package simulation
