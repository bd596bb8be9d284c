package segment

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestACopyOfNumberedListsHasTheSameListsAndSizes",
	"TestCopiedRowsEqualAddedOnes",
	"TestDamageToAnyPartGivesAnErrorAndNeverAWrongAnswer",
	"TestListsAreTheSameInTheFileAndInMemory",
	"TestListsAreTheSameUnderAnyNumbering",
	"TestSeekFindsTheFirstRowAtOrAfterAnyKey",
	"TestWhatATupleTakes",
	"TestWritingALongListTakesLittleMoreHeapThanItsSize",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
