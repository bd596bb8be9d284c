package skeleton_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestABatchDecidesAtALongRecordUnderManyEdits",
	"TestAChainOfGroupsCostsInProportionToItsLength",
	"TestAGroupOfManySubgroupsIsNeverReadThrough",
	"TestALargeUnionIsSearchedAmongManySmallOnes",
	"TestALongRunIsTestedAgainstTheSubjectsFewSets",
	"TestAGraphInTinyPiecesMatchesTheReference",
	"TestAMeshThatChangesWhileItIsSavedIsRestoredExactly",
	"TestARestoredSkeletonTellsApartTheHierarchiesOfAnImportThatItMissed",
	"TestASchemaThatWantsMoreThanFitsLeavesTheRestServing",
	"TestASearchGuidesAWalkThroughIntersections",
	"TestASearchOfADeepAndWideMeshIsShort",
	"TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory",
	"TestASearchPassesExclusionsThatExcludeNothing",
	"TestASlowImportLeavesTheRestInUse",
	"TestAStoredSchemaIsPreparedInBoundedMemoryAndStillSearchesItsGroups",
	"TestTheMemoryOfAStoredSchemaIsEstimatedWithinHalf",
	"TestATypeThatWasLeftOutComesBackOnlyOnceItHasShrunk",
	"TestAWideGraphMatchesTheReference",
	"TestAnImportLeavesTheSkeletonLittleLargerThanOneFilledAfresh",
	"TestAnImportIsWholeWhateverHappensBetweenTheStepsOfItsWork",
	"TestAnImportThatIsReadLateIsLabelledWhileTheNextWaits",
	"TestAnImportThatJoinsAFarLargerHierarchyKeepsTheLabelsRight",
	"TestChecksMatchTheReferenceWhateverHappensBetweenTheirSteps",
	"TestClimbsBeyondGroupsMatchTheReference",
	"TestClimbsThroughACatalogueMatchTheReference",
	"TestConditionalWaysThatCannotLeadToTheSubjectAreDropped",
	"TestConditionsInAMeshCostAboutOneWalk",
	"TestDeletedObjectsAreReclaimedBeforeTheyCostTheSubjects",
	"TestEdgesThatComeWhileAHierarchyIsRelabelledAreNotHidden",
	"TestGroupsThatFitAreNotLeftOutForTheMemoryThatLabellingThemTakes",
	"TestImportsThatAreReadAheadMatchTheReference",
	"TestLabelsStayRightWhileTheLogOvertakesLabellingAhead",
	"TestLongRunsOfAListMatchTheReferenceInABatch",
	"TestNestingComesFirstInASmallBudget",
	"TestNoTypeIsLeftOutForTheEditsThatASlowReadHoldsUp",
	"TestNoWorkThatOverlapsASheddingLeavesAMembershipBehind",
	"TestOwningManyFoldersCostsNoSearchOfGroups",
	"TestNoReaderSeesMemoryThatIsFreedUnderIt",
	"TestRandomCasesMatchTheReference",
	"TestRandomCasesMatchTheReferenceAcrossRestarts",
	"TestRandomCasesMatchTheReferenceWhileLinksAreLacking",
	"TestReadersAreRightWhileTheLogEdits",
	"TestReadingSubjectsTakesLittleMoreRoomThanKeepingThem",
	"TestRecordsOfAnySizeKeepTheirLinksInPiecesOfAnySize",
	"TestSearchesFromBothEndsMatchTheReferenceAsLabelsChange",
	"TestTheHighestNumbersAndLanesAreSearchedLikeAnyOthers",
	"TestTheStepsOfACheckFollowItsSmallerSide",
	"TestUpkeepHoldsLittleMoreMemoryThanItHasReserved",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
