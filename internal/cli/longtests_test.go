package cli

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestADryRunPassesWhatAnImportTakes",
	"TestAnOpenFGAStoreThatPassesIsImportedAndItsTestsHold",
	"TestValidatePassesWhatAServerTakesAndAnswersAsItDoes",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
