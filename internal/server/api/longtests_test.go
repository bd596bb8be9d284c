package api_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAChangeThatWouldRemoveTooMuchRemovesNothing",
	"TestAClientThatNeverReadsIsCutOff",
	"TestAClientThatReadsOnlyOnceItHasWrittenIsServed",
	"TestAJSONImportsMessageStopsAtTheLimit",
	"TestAKeyOverItsRateIsToldWhenToReturn",
	"TestALargeImportIsNotCommittedAfterItsNotAfter",
	"TestALargeMessageOfAnImportIsDecodedInPieces",
	"TestALargeWriteReachesAWatcherBesideManyConnections",
	"TestALongSearchOfTheSkeletonIsCharged",
	"TestANodeThatHasMissedTheRiseOfTheFormatDemandsNoUpgrade",
	"TestAPartIsCommittedAndAbandonedOnlyWithTheTypesThatStagedIt",
	"TestAPeerAnswersACheckThatIsHandedOverWithoutAskingForItsList",
	"TestAReplyThatHasBegunOutlastsAStop",
	"TestARequiredPermissionPassesGroupsWhoseContextsFillSeveralPages",
	"TestARevocationIsConfirmedOnlyByEveryNode",
	"TestARevocationWaitsForAllThatDecidesWhoGetsIn",
	"TestASlowWatcherDoesNotKeepOthersFromALargeDeletion",
	"TestASteadyReaderIsNotIdle",
	"TestASteadyReaderOfALongMessageIsNotCutOff",
	"TestATraceFindsTheBanOrConditionAmongManySiblings",
	"TestAWatchDeliversDenseContextsInLittleMemory",
	"TestAWatchResumesInsideAnImport",
	"TestAWatchThatResumesLateInAnImportLacksNoneOfIt",
	"TestAWriteOfManyValuesFitsAloneOnTheSmallestNode",
	"TestAnImportThatIsEndedAndThenResetCommitsNothing",
	"TestAnImportUnderAKeyIsAppliedOnce",
	"TestAnObjectWhoseContextsPassOneFrameIsServedByEveryNode",
	"TestAnonymousClientsHoldLittleAndCrowdNobodyOut",
	"TestCostlyChecksHoldUpNoOthersAndEndWithTheirCalls",
	"TestCursorsResumeOneSnapshotOnAnyNode",
	"TestCutOffNodeRefusesEveryReadThenRecovers",
	"TestEveryCallTakesExtendedIDsOnlyOnceTheSchemaOptsIn",
	"TestEveryStepOfATraceAgreesWithTheReference",
	"TestHTTP",
	"TestIdleStreamsEnd",
	"TestLargeResultsFitDefaultClients",
	"TestLaterCoversReflectWritesAndImports",
	"TestNoWriteOfAKeyIsSavedOnceItsRevocationIsConfirmed",
	"TestRowsWithLargeContextsAreReadAndExportedInLittleMemory",
	"TestStalledExportsHoldLittle",
	"TestStatusNamesOneWrongClockAmongSeveral",
	"TestSteadyWatchersOfAnImportLetAnotherThrough",
	"TestTheChecksOfOneCallDoNotCrowdEachOtherOut",
	"TestTheFirstCallAfterAFreezeSeesARevocation",
	"TestTheLargestChangeReachesWatchersOnTheMostConnections",
	"TestTheLargestWriteReachesWatchersOnTheMostConnections",
	"TestTracesAgreeWithTheReferenceWithoutASkeleton",
	"TestUnfinishedRequestsHoldLittle",
	"TestWatchersThatWaitReadNothingFromAVoterAndSkipNothing",
	"TestWatchersWaitTheirTurnAtALargeDeletion",
	"TestWorkOnASchemaIsChargedByItsPartsAndNotItsText",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
