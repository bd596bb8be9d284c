package store

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestACrampedStoreFreesItsDeltaThoughRevocationsGoOn",
	"TestACrampedStoreFreesItsHistoryWithoutTakingMoreSpace",
	"TestACrampedStoreGetsBackTheSpaceOfDroppedSlots",
	"TestAFaultAtAnyWriteOfAMergeLosesNothing",
	"TestAFaultAtAnyWriteOfJoiningOrDroppingTheHistoryLosesNothing",
	"TestAFaultAtAnyWriteOfMovingTheDeltaFromPebbleLosesNothing",
	"TestAFaultAtAnyWriteOfMovingTheHistoryFromPebbleLosesNothing",
	"TestAFaultAtAnyWriteOfTheDeltaLosesNothingDurable",
	"TestAFaultAtAnyWriteOfTheMigrationLosesNothing",
	"TestAFilterReadsLittleMoreThanItReturns",
	"TestAFilterThatPassesOverBlocksMissesNothing",
	"TestAFullDiskStopsTheStoreAndLosesNothingDurable",
	"TestAHistoryThatHasNoRoomToMoveIsKeptUntilItHas",
	"TestAJoinWaitsForRoomThatWritesDoNotNeed",
	"TestALongListIsNotGrownBySteps",
	"TestAMergeStopsAtTheFloorThoughAllThatItWritesIsHistory",
	"TestANodeHasRoomForTheWritesThatAreOnTheirWayWhenItAsksForFewer",
	"TestAPartThatStaysDoesNotKeepTheSpaceOfThoseThatGo",
	"TestAReadDoesNotHoldAllOfALongList",
	"TestAScanHoldsFewOfAnObjectsUnmergedRows",
	"TestASmallImportIsListedWithoutAPassOverItsBase",
	"TestASmallNodeLeavesALongListOnDisk",
	"TestASoundSegmentInTheWrongPlaceIsNotBelieved",
	"TestAStoreWithNoRoomToMergeFreesItsHistory",
	"TestASyncThatFailsOnceStopsTheStoreAndCostsNoPartition",
	"TestAnObjectsSizeIsKnownInACopyOfEitherFormatWithoutARead",
	"TestDamageGivesAnErrorOrTheRightAnswer",
	"TestEdgesAreThoseOfTheModelWhetherOrNotTheyAreSkimmed",
	"TestEveryReadEqualsTheModel",
	"TestEveryReadEqualsTheModelWhileAllElseGoesOn",
	"TestListsStayInPlaceUnderAnyNumberOfLayers",
	"TestManyMergesLeaveFewFiles",
	"TestManyPartsShareOneReadAhead",
	"TestNoFileGoesWhileACrashWouldLeaveItNamed",
	"TestOnePassFindsWhatEachImportsOwnDoes",
	"TestReadsThatGatherAFewRowsAtATimeEqualTheModel",
	"TestRowsWithLongIDsTakeNoMoreThanTwiceTheirFinalSizeUnsorted",
	"TestScansOfRewrittenRowsDoNotGrowDearer",
	"TestSpilledLoadsMatchTheModel",
	"TestStagedRowsAreReadInOrder",
	"TestStagingsOfOnePartitionLeaveOneDurableFile",
	"TestTheCostOfAWriteDoesNotGrowWithItsList",
	"TestTheSearchForExistingMembersReadsTheGroupOnce",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
