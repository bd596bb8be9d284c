package allbut

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var long = longtest.AllBut("TestBig", "TestSeeds/1")

func TestMain(m *testing.M)         { long.Run(m) }
func TestLongTestsRan(t *testing.T) { long.Report(t) }

func TestBig(*testing.T)    {}
func TestBigger(*testing.T) {}

func TestSeeds(t *testing.T) {
	t.Run("1", func(*testing.T) {})
	t.Run("10", func(*testing.T) {})
}
