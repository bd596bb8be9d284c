package skeleton_test

import (
	"testing"

	"quillhouse.example/pemba/internal/model/invariants"
)

// freesUnderReaders has every world free and poison what a reader is about to read.
var freesUnderReaders bool

// Between them, these tests have batches, passes, subjects' lists, overlays, folds, hubs, relabellings and saves read the graph.
func TestNoReaderSeesMemoryThatIsFreedUnderIt(t *testing.T) {
	if !invariants.Enabled {
		t.Skip("only a build that checks invariants lets a test between a reader's steps")
	}
	freesUnderReaders = true
	defer func() { freesUnderReaders = false }()
	for name, test := range map[string]func(*testing.T){
		"batches":     TestBatchesInARandomMeshMatchTheReference,
		"conditions":  TestConditionsOnNestingMatchTheReferenceInABatch,
		"lists":       TestAWideGraphMatchesTheReference,
		"long runs":   TestLongRunsOfAListMatchTheReferenceInABatch,
		"overlays":    TestReadersAreRightWhileOverlaysComeAndGo,
		"hubs":        TestAHubIsBelievedOnlyWhileItsLinksHold,
		"relabelling": TestCostlyDenialsHaveTheirHierarchyRelabelled,
		"saves":       TestAMeshThatChangesWhileItIsSavedIsRestoredExactly,
	} {
		t.Run(name, test)
	}
}
