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

// pieceBytes, unless it is zero, is the size of every world's pieces.
var pieceBytes int

// Nearly every record is then a large one, and is saved in several pieces.
func TestAGraphInTinyPiecesMatchesTheReference(t *testing.T) {
	pieceBytes = 64
	defer func() { pieceBytes = 0 }()
	for name, test := range map[string]func(*testing.T){
		"reads":    TestRandomCasesMatchTheReference,
		"restarts": TestRandomCasesMatchTheReferenceAcrossRestarts,
		"overlays": TestReadersAreRightWhileOverlaysComeAndGo,
		"saves":    TestAMeshThatChangesWhileItIsSavedIsRestoredExactly,
	} {
		t.Run(name, test)
	}
}
