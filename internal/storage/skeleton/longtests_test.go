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
	"TestAMeshThatChangesWhileItIsSavedIsRestoredExactly",
	"TestARestoredSkeletonTellsApartTheHierarchiesOfAnImportThatItMissed",
	"TestASchemaThatWantsMoreThanFitsLeavesTheRestServing",
	"TestASearchGuidesAWalkThroughIntersections",
	"TestASearchOfADeepAndWideMeshIsShort",
	"TestASearchPassesExclusionsThatExcludeNothing",
	"TestASlowImportLeavesTheRestInUse",
	"TestAStoredSchemaIsPreparedInBoundedMemoryAndStillSearchesItsGroups",
	"TestATypeThatWasLeftOutComesBackOnlyOnceItHasShrunk",
	"TestAWideGraphMatchesTheReference",
	"TestAnImportLeavesTheSkeletonLittleLargerThanOneFilledAfresh",
	"TestAnImportThatIsReadLateIsLabelledWhileTheNextIsMade",
	"TestAnImportThatJoinsAFarLargerHierarchyKeepsTheLabelsRight",
	"TestChecksMatchTheReferenceWhateverHappensBetweenTheirSteps",
	"TestClimbsBeyondGroupsMatchTheReference",
	"TestClimbsThroughACatalogueMatchTheReference",
	"TestConditionalWaysThatCannotLeadToTheSubjectAreDropped",
	"TestConditionsInAMeshCostAboutOneWalk",
	"TestEdgesThatComeWhileAHierarchyIsRelabelledAreNotHidden",
	"TestImportsThatAreReadAheadMatchTheReference",
	"TestLabelsStayRightWhileTheLogOvertakesLabellingAhead",
	"TestLongRunsOfAListMatchTheReferenceInABatch",
	"TestNestingComesFirstInASmallBudget",
	"TestOwningManyFoldersCostsNoSearchOfGroups",
	"TestNoReaderSeesMemoryThatIsFreedUnderIt",
	"TestRandomCasesMatchTheReference",
	"TestRandomCasesMatchTheReferenceAcrossRestarts",
	"TestRandomCasesMatchTheReferenceWhileLinksAreLacking",
	"TestReadersAreRightWhileTheLogEdits",
	"TestReadingSubjectsTakesLittleMoreRoomThanKeepingThem",
	"TestSearchesFromBothEndsMatchTheReferenceAsLabelsChange",
	"TestTheHighestNumbersAndLanesAreSearchedLikeAnyOthers",
	"TestTheStepsOfACheckFollowItsSmallerSide",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
