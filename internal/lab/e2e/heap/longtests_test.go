package heap

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.AllBut()

func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
