package life

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestAnEmptyVoterThatHasHeardAStrayStopsNoOther",
	"TestNoCommittedEntryIsLost",
	"TestNoOrderOfChangesLetsASwapAddAVote",
	"TestOneCurrentConfigKeepsAnEarlierMembershipFromLeading",
	"TestScripts",
	"TestTheSearchFindsEachLossWithoutItsFix",
	"TestTwoProcessesAtOneAddressNeverSplitAnEvenNumber",
	"TestTwoStrangersGoOnOnlyIfNoPredecessorCanRejoinThem",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
