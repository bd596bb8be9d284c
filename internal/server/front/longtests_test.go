package front

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestACallBehindAFloodIsAnsweredOrRefused",
	"TestACallBehindAFloodThatFillsTheFirstLimitIsAnswered",
	"TestAFloodOverManyConnectionsIsShedAndSparesAnotherKey",
	"TestEveryPathAndSizeAtOnce",
	"TestOnlyIdleConnectionsMakeRoom",
	"TestStreamsOutrunTheirWindows",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
