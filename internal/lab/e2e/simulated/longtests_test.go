package simulated

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.AllBut(
	"TestATokenOfALostWriteIsRefused",
	"TestAnElectionChangesOnlyTokens",
	"TestConformance",
	"TestConformanceThroughLookups",
	"TestLookupsAgreeWithTheReference/sharded",
	"TestRandomCasesMatchTheReference/no_skeleton",
	"TestRandomCasesMatchTheReference/one_node",
	"TestRandomCasesMatchTheReference/regions_of_cells",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
