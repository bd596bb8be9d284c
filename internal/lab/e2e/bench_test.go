package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestABenchmarkInSeveralProcessesIsVerifiedAsOne(t *testing.T) {
	t.Parallel()
	address, path := loopback(freePorts(t)), filepath.Join(t.TempDir(), "report.json")
	server := start(t, "serve", "--data", t.TempDir(), "--listen", address, "--key", testcluster.Key)
	server.awaitServing(testcluster.Connect(t, address, testcluster.Key))
	output, code := start(t, "bench", "--endpoint", address, "--key", testcluster.Key, "--state", t.TempDir(), "--json", path, "--processes", "2",
		"--client", "stream", "--tuples", "10000", "--rate", "1000", "--warmup", "0s", "--duration", "1s", "--timeout", "1m").wait()
	if code != 0 {
		t.Fatalf("it ended with %d:\n%s", code, output)
	}
	text, err := os.ReadFile(path)
	must(t, err)
	var r report.Report
	must(t, json.Unmarshal(text, &r))
	if sent := r.Checks.Answered + r.Checks.Failed; sent < 750 || sent > 1250 || r.Verification == nil {
		t.Errorf("it counted %d checks, or did not verify them:\n%s", sent, output)
	}
}
