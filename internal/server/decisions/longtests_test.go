package decisions

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only("TestALogSharesAnyStandardOutputWithTheProcessesMessages", "TestAllThatIsLoggedReachesTheBucket")

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
