package client_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAClientFollowsItsEndpointWhole",
	"TestAClientOutlastsAColdStartWithoutItsEndpoint",
	"TestAClientWorksAgainOnceItsClusterIsReplaced",
	"TestAHardwareClockThatKeepsJumpingRefusesNoCheck",
	"TestANodeWhoseClockStoodStillIsNotBelievedUntilItHasCaughtUp",
	"TestANodeWhoseHardwareClockHangsAsksTheVotersForEachCall",
	"TestANodeWhoseHardwareClockShowsAFreezeCatchesUpBeforeItAnswers",
	"TestAReplyMayBeAsLargeAsARequest",
	"TestAStandardCallIsRefusedByAnotherCluster",
	"TestATokenOfManyHistoriesIsReducedToOne",
	"TestATryCannotOutliveItsKey",
	"TestAnEndpointThatWasNeverOfTheClusterIsNotAFallback",
	"TestChecksAreAnsweredWhenTheWayGrowsLong",
	"TestChecksLeaveANodeThatIsSlowBeforeTheFirstCheckAndReturn",
	"TestChecksLeaveASlowNodeAndReturn",
	"TestChecksMoveToAnotherRegionAndBack",
	"TestEachCheckOfABatchHasItsOwnAnswer",
	"TestListsReflectTheRevocationWhoseTokenTheyAreGiven",
	"TestNewerKeepsTheTokenOfAWriteThatOldDisksLostThroughElections",
	"TestNewerNeverDropsTheTokenOfAWriteThatARestoreLost",
	"TestNoCheckFailsWhileNodesRestartCrashOrPause",
	"TestNoReductionDropsAPartThatANodeWouldRefuse",
	"TestWatchesOutlastAChangeOfRoutes",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
