package sim

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"
)

// seedProcesses has a place for each seed that may run at once. More would starve other packages' tests on the real clock.
var seedProcesses = make(chan struct{}, 4)

func run(t *testing.T, name string, w *world) { runSeed(t, name, w.seed, w.simulate) }

// runSeed runs one simulation as a subtest. It seeds the whole process's source of randomness, so seeds that run side
// by side need a process each. With -parallel 1, as for a profile or a debugger, they all run in this one.
func runSeed(t *testing.T, name string, seed uint64, simulate func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		pattern := "^" + strings.ReplaceAll(t.Name(), "/", "$/^") + "$"
		if flag.Lookup("test.parallel").Value.String() != "1" {
			t.Parallel()
			runInProcessOfItsOwn(t, pattern)
			return
		}
		t.Cleanup(func() {
			if t.Failed() {
				t.Logf("to run it again: go test ./internal/lab/sim -first %d -seeds 1 -run '%s' -v", seed, pattern)
			}
		})
		cryptotest.SetGlobalRandom(t, seed)
		synctest.Test(t, simulate)
	})
}

func runInProcessOfItsOwn(t *testing.T, pattern string) {
	seedProcesses <- struct{}{}
	defer func() { <-seedProcesses }()

	args := []string{"-test.run=" + pattern, "-test.parallel=1", "-test.v", "-test.paniconexit0"}
	if deadline, ok := t.Deadline(); ok {
		// A seed that hangs must print its stacks before this process gives up.
		args = append(args, fmt.Sprint("-test.timeout=", max(time.Until(deadline)-5*time.Second, time.Second)))
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	output, err := exec.CommandContext(t.Context(), os.Args[0], args...).CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatal("the seed did not run")
	}
}
