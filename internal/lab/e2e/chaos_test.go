package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/chaos"
	"quillhouse.example/pemba/internal/model/invariants"
)

// TestChaos asserts only safety and convergence, which hold however slow the machine is.
func TestChaos(t *testing.T) {
	shareALargeMachine(t)
	runChaos(t, "empty-leader,rollback-node,cut-region-leader")
}

// Each of these faults goes on until it has caught its victim at that work.
func TestChaosOnSegments(t *testing.T) {
	if !invariants.Enabled { // Under the race detector it needs over four cores, and more with each minute that it lacks them.
		shareALargeMachine(t)
	}
	runChaos(t, "kill-merging,kill-staging,kill-layering,kill-copying,kill-migrating,kill-saving,kill-archiving,kill-joining,rot-segments,lose-segments,swap-segments")
}

// What these faults cost is judged on the simulated clock, by TestSlowSeeds.
func TestChaosWithSlowParts(t *testing.T) {
	shareALargeMachine(t)
	runChaos(t, "narrow-voter,slow-disk-node")
}

func shareALargeMachine(t *testing.T) {
	if runtime.NumCPU() >= 16 { // With fewer cores, each of these clusters needs the machine to itself.
		t.Parallel()
	}
}

func runChaos(t *testing.T, faults string) {
	dir := t.TempDir()
	path := filepath.Join(dir, "report.json")
	output, code := start(t, "chaos", "--seed", "1", "--for", "20s", "--fault", faults, "--safety-only",
		"--regions", "3", "--nodes", "2", "--cells", "1", "--tuples", "10000", "--rate", "50", "--write-rate", "10",
		"--dir", filepath.Join(dir, "cluster"), "--base-port", strconv.Itoa(freePorts(t)), "--json", path).wait()
	if code != 0 {
		showEndsOfLogs(t, filepath.Join(dir, "cluster"))
		t.Fatalf("pemba chaos ended with %d:\n%s", code, output)
	}
	text, err := os.ReadFile(path)
	must(t, err)
	var r chaos.Report
	must(t, json.Unmarshal(text, &r))
	if len(r.Episodes) <= strings.Count(faults, ",") || r.Bench.Compared() == 0 || r.Witness.Logged == 0 || r.Witness.Linearized == 0 {
		t.Errorf("the run tested nothing:\n%s", output)
	}
}

// showEndsOfLogs prints what each process said last, since its log is removed with the test's directory.
func showEndsOfLogs(t *testing.T, dir string) {
	const shownBytes = 4 << 10
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	must(t, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		t.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-shownBytes):])
	}
}
