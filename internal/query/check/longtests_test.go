package check_test

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAListThatWasTooLongForItsNodeIsReadSoonAfterItIsCut",
	"TestAListThatWasTooLongForItsNodeIsReadSoonAfterItsRowsExpire",
	"TestALookupDoesNotReadOtherObjectsExpiredRows",
	"TestALongListStaysInMemoryIfTheProcessHasRoomToMergeIt",
	"TestANodeThatIsReadingItsSkeletonDoesNotRefuseALongCheckForGood",
	"TestANodeWithoutASkeletonAnswersWhatASearchDoes",
	"TestCoversThatEndAtEarlierOutcomesAgreeWithWholeChecks",
	"TestSearchesOfTheHaloThatRepeatEachOtherGiveWayToAWalk",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
