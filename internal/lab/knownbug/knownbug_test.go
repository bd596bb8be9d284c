package knownbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcomeVariable = "KNOWNBUG_OUTCOME"

// TestMarked is the marked test that TestAMarkHoldsOnlyWhileItsBugShows runs.
func TestMarked(t *testing.T) {
	if os.Getenv(outcomeVariable) == "" {
		t.Skip("another test runs it")
	}
	Expect(t, "example", "allowed after the revocation", func(t *testing.T) {
		switch os.Getenv(outcomeVariable) {
		case "fixed":
		case "skipped":
			t.Skip("allowed after the revocation")
		case "broken":
			t.Fatal("the cluster did not start")
		case "crash":
			panic("allowed after the revocation")
		default:
			t.Error("allowed after the revocation")
		}
	})
}

func TestAMarkHoldsOnlyWhileItsBugShows(t *testing.T) {
	for outcome, want := range map[string]string{
		"open":    "known bug example: failed, as expected",
		"crash":   "known bug example: failed, as expected",
		"fixed":   "no longer fails",
		"skipped": "no longer fails",
		"broken":  "failed, but not with",
	} {
		run := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestMarked$", "-test.v")
		run.Env = append(os.Environ(), outcomeVariable+"="+outcome, showing+"=")
		output, err := run.CombinedOutput()
		if passed := err == nil; !strings.Contains(string(output), want) || passed != strings.Contains(want, "as expected") {
			t.Errorf("%s: got %v and\n%s\nwant %q", outcome, err, output, want)
		}
	}
}
