package status_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAChangeOfLeaderIsNotCalledTwoLeaders",
	"TestAColdStartThatWaitsForANewVoterIsNotSaidToEndByItself",
	"TestACopyOfTheClusterIsToldTheCommand",
	"TestADemotedVoterShows",
	"TestAFullVoterRefusesWritesOnlyWhileAMajorityNeedsIt",
	"TestAJoinedNodeNamesTheDeadVoters",
	"TestALaggingRegionKnowsItFromTheFirstSecond",
	"TestANodeThatWasLeftAloneMeasuresItsDelay",
	"TestANodeWhoseClockWouldFireTheAlertForLagNeedsALook",
	"TestANodeWithSlowLinksDoesNotBlameTheOthers",
	"TestARecoveryBlamesNoRegion",
	"TestARegionBehindSlowLinksIsNeitherUpToDateNorDown",
	"TestARestartThatIsAllowedCostsClientsNothing",
	"TestAStopThatIsAllowedInTheMiddleOfASwapCostsClientsNothing",
	"TestAVoterJustAboveItsFloorRefusesNoWriteThatAMajorityHasRoomFor",
	"TestAVoterThatWaitsAtANewAddressShows",
	"TestCoverOfADeadNode",
	"TestEveryStopThatIsAllowedLeavesTheClusterWorking",
	"TestLagOfAWholeRegionShows",
	"TestMetricsSayWhichVotersCountAsStatusDoes",
	"TestNoOverrideIsAdvisedDuringAnOrdinaryRecovery",
	"TestNoSoundVoterCanStopIfHalfAreNarrow",
	"TestNoVoterCanStopIfTheLogWouldNeedAnImpairedOne",
	"TestNodesKnowTheVotersOnceAllTheFirstAreGone",
	"TestOccasionalCallsThatWouldFireAnAlertNeedALook",
	"TestOneVotersWrongClockIsNamed",
	"TestRemovedVotersAreNotCountedInAnOutage",
	"TestStatusNamesTheSlowVoterAndNoOther",
	"TestStatusNamesWhatNodesFindSlow",
	"TestVotersThatAreCutFromEachOtherAreToldToMendTheLink",
	"TestWhetherAVoterCanStop",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
