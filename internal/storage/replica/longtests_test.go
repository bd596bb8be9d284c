package replica_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestACopyIsKeptThoughItMissesEveryImport",
	"TestACopyMakesWayForTheMendingThatTheLogAwaits",
	"TestACrampedDiskShortensHistoryToTenMinutes",
	"TestAFloodOfDeletionsLeavesRoomForARevocationAndItsSpaceComesBack",
	"TestANodeAtAnothersAddressIsNotCountedAsBoth",
	"TestANodeRecoversFromAnyDisk",
	"TestANodeThatCannotFetchAMissedImportKeepsUpWithTheLog",
	"TestANodeThatCannotFetchAMissedImportStillSweeps",
	"TestANodeThatMissedAnImportReplaysTheLogWithinItsBudget",
	"TestANodeWithNoRoomForItsNewSlotsStillSweeps",
	"TestAReadInProgressKeepsItsSnapshotOnOtherNodes",
	"TestARefilledNodeNeverTakesACommittedLoadForANewOne",
	"TestARestartOfAnyOtherNodeKeepsAReadsSnapshot",
	"TestASnapshotIsNotCalledGoneWhileASilentHolderMayHaveIt",
	"TestAnImportThatDoesNotFitOneDiskIsRefused",
	"TestAnImportThatWouldTakeAnObjectPastItsLimitIsRefused",
	"TestCrowdedNodesKeepTheImportsThatOthersLack",
	"TestImportsAtOnceDoNotTakeAnObjectPastItsLimit",
	"TestNodesThatHaveSweptPastEachOthersImportsStillMendEachOther",
	"TestNodesThatMissedEachOthersImportsMendEachOther",
	"TestOneSourceFailsWhileAnotherGoesOn",
	"TestReadsFailOverAndNeverComeUpShort",
	"TestScansThatAreLateEverywhereAreNotMultiplied",
	"TestSlotsAreKeptUntilTheirOwnerHasEveryImport",
	"TestSlotsThatHaveMovedAreKeptThroughALaterImport",
	"TestSmallImportsHeedOneThatHasFilledTheirObject",
	"TestWritesStopAtAnObjectsLimitAndGoOnAfterDeletions",
	"TestWritesThroughOneNodeDoNotFillAnothersSmallerDisk",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
