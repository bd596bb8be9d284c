package e2e

import (
	"context"
	"flag"
	"os/exec"
	"testing"
	"time"
)

var asSleeper = flag.Bool("sleeper", false, "make TestProgramsEndEvenIfSIGINTWasIgnored start a program that handles no signal")

// A shell ignores SIGINT in the commands that a script runs with &, and their children inherit that.
func TestProgramsEndEvenIfSIGINTWasIgnored(t *testing.T) {
	t.Parallel()
	if *asSleeper {
		startCommand(t, []string{"sleep", "100"})
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	again := exec.CommandContext(ctx, "sh", "-c", `trap "" INT; exec "$0" -test.run "^$1\$" -sleeper`, self(t), t.Name())
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("the test did not end its program: %v\n%s", err, output)
	}
}
