package driver

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestANodeJoinsAndAnotherLeavesWithoutAFailure",
	"TestARefusalCountsAlthoughItsRetryIsAnswered",
	"TestClientsOfARegionThatDoesNotServeMoveToAllOthers",
	"TestConnectionsThatAServerEndsAreReplacedWithoutAFailure",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
