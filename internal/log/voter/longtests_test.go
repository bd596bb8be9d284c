package voter

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.AllBut(
	"TestAVoteIsNotCastBeforeItIsOnTheDisk",
	"TestAcknowledgementFromBeforeARestartDoesNotCount",
	"TestCorruptLogIsRefilled",
	"TestCutOffLeaderNeitherCommitsNorConfirms",
	"TestFullDiskStopsOnlyItsVoterAndLosesNothing",
	"TestLoneVoterServesAtOnceAndSurvivesPowerLoss",
	"TestOnlyOneOfRivalCreatesCommits",
	"TestOverride",
	"TestStoredAndSentFieldsKeepTheirNames",
	"TestWritesFromEveryRegionCommitPromptlyAndOnce",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
