package e2e

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.AllBut(
	"TestARevocationOutlivesItsClusterAndAKilledBackup",
	"TestAcknowledgedWritesSurviveLosingAllPower",
	"TestDeployFromFlags",
	"TestTheChartFitsTheProgram",
	"TestOfficialClientsCrossRegions",
	"TestServeKeepsItsDataAndItsTokens",
	"TestUnsafeOrIncompleteCommandsAreRefused",
)

func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
