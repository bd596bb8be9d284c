package controller_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestACutOffRegionChangesNothing",
	"TestADeadNodeIsReplacedAndReturns",
	"TestARegionGrowsAndShrinksUnderLoad",
	"TestARegionStaysWhileOneThatIsNeededTrailsAnImport",
	"TestARevocationGoesOnThoughAKeptLogHasFilledTheVotersDisks",
	"TestChurn",
	"TestImportsDuringAMove",
	"TestManyNodesJoinAtOnce",
	"TestNodesInAMinorityOfTheRegionsTakeNoImportAndKeepTheLog",
	"TestRegionsThatLoseNodesTogetherDoNotWaitForEachOther",
	"TestRegionsWithOnlyAVoterCountTowardsTheMinorityThatMayBeLost",
	"TestTheLogIsNotTrimmedWhileTooFewRegionsHaveSavedAnImport",
	"TestTheLogKeepsItsTailThoughTheHistoryIsShorter",
	"TestTwoRegionsDestroyedAfterATrimLoseNothing",
	"TestWritesOutlastTheVotersDisksThoughTooFewRegionsHaveEverySlot",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
