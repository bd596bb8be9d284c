package proxy_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAClientWhoseKeyHasLapsedStillTellsAnOldCopyFromItsCluster",
	"TestALostRegionsChecksMoveFailNoneAndComeHome",
	"TestANodeThatHasRefusedAKeyCarriesOutNothingUnderIt",
	"TestASilentRegionsNodesAreFoundOutTogetherAndItsChecksGoToOwnersElsewhere",
	"TestAStreamOverHTTPFailsWithItsNode",
	"TestAWriteOverHTTPGetsItsNodesStatus",
	"TestCallersThatStallBlockNoCheckOverHTTP",
	"TestChecksLeaveASilentRegionAndReturn",
	"TestChecksThatHaveExpiredDoNotHoldUpLaterOnes",
	"TestChecksThatWaitForATokenHoldUpNoOthers",
	"TestClientsFollowOnlyWhatContinuesOrIsPromoted",
	"TestEachCallHasItsOwnCallersKey",
	"TestEveryProxySendsASubjectToTheSameCell",
	"TestNoCheckFailsOrWaitsLongWhileANodeStopsCrashesOrFallsSilent",
	"TestNoCheckFailsWhenTheFirstOfALostRegionsNodesComesBack",
	"TestNoKeyGoesToAStrangerThatTakesOverANodesAddress",
	"TestNodesThatAllStutterGetFewHedges",
	"TestOfferedTwiceWhatItsNodesTakeItRefusesTheRestAtOnceAndRecovers",
	"TestOfferedTwiceWhatItsNodesTakeOfOneDocumentItDoesTheSame",
	"TestOnlyACallerWithAKeyMaySendAllOfARefusedImport",
	"TestOtherReadsLeaveAPausedNode",
	"TestStreamsThatAreNotReadKeepWithinTheBudget",
	"TestStreamsThatAreReadSlowlyKeepWithinTheBudget",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
