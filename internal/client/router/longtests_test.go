package router

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAClusterThatHasRunBesideTheOriginalIsFollowedOnlyOnceItIsPromoted",
	"TestAColdStartBesideADrillNeverLeadsToTheDrill",
	"TestACopyIsStillRefusedAfterItHasRestarted",
	"TestADrillIsRefusedHoweverItWasMet",
	"TestADrillThatHasRunBesideTheOriginalIsNotFollowedInAnOutage",
	"TestADrillThatHasSharedAnEndpointIsNotFollowedInAnOutage",
	"TestADrillThatIsFirstMetInAnOutageIsNotFollowed",
	"TestAGroupDoesNotFollowADrillOfItsOwnCluster",
	"TestAGroupDoesNotFollowANodeOfAnUnrelatedCluster",
	"TestAGroupGoesBackFromACopyOnlyByAnotherPromotion",
	"TestAGroupNeverGoesToTheClusterThatItsOwnWasRestoredFrom",
	"TestAMovedCopyOfAStoppedClusterIsFollowedOnlyOnceItIsPromoted",
	"TestARouterTriesTheSecondAddressOfANameWhoseFirstIsFrozen",
	"TestASuccessorIsFollowedHoweverLongItHasRunSinceTheOriginalStopped",
	"TestWatchesDoNotFillTheConnectionThatWritesNeed",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
