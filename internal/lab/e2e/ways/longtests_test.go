package ways

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestEveryRoutedWayGoesRoundAFaultyNode",
	"TestEveryWayGivesUpOnAFrozenNode",
	"TestEveryWayHoldsAKeyToItsAccess",
	"TestEveryWayIsRefusedByANodeThatIsCutOff",
	"TestEveryWayToAnEmptiedNode",
	"TestNoRoutedWayTurnsToAnAbandonedCluster",
	"TestNoWayAnswersAKeyThatIsRemovedInMidCall",
	"TestNoWayJudgesExpiryByAWrongClock",
	"TestNoWayPassesOffAPartOfAnAnswer",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
