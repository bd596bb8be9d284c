package e2e

import (
	"strings"
	"syscall"
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestServeKeepsItsDataAndItsTokens(t *testing.T) {
	t.Parallel()
	base, dir := freePorts(t), t.TempDir()
	serve := func(port int) (*program, *testcluster.Client) {
		p := start(t, "serve", "--data", dir, "--listen", loopback(port), "--key", testcluster.Key)
		client := testcluster.Connect(t, loopback(port), testcluster.Key)
		p.awaitServing(client)
		return p, client
	}
	first, client := serve(base)
	client.MustWriteSchema(smallSchema)
	shared := client.MustWrite(testcluster.Touch(viewer(1, 1), viewer(2, 2)))
	client.MustWrite(testcluster.Delete(viewer(1, 1)))
	first.signal(syscall.SIGKILL)

	second, client := serve(base + 1)
	if client.MustAllow(nil, viewer(1, 1)) || !client.MustAllow(nil, viewer(2, 2)) {
		t.Error("an acknowledged write is missing after the restart")
	}
	if !client.MustAllow(wire.Exactly(shared), viewer(1, 1)) {
		t.Error("an earlier snapshot changed in the restart")
	}
	if output, code := start(t, "serve", "--data", dir, "--listen", loopback(base+2), "--key", "k").wait(); code == 0 {
		t.Errorf("a second server on the same data said %s", output)
	}
	if output, code := second.signal(syscall.SIGTERM); code != 0 || strings.Contains(output, testcluster.Key) {
		t.Errorf("stopping gave exit code %d, or the log holds the key:\n%s", code, output)
	}
}

func TestUnsafeOrIncompleteCommandsAreRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for want, args := range map[string][]string{
		"--plaintext":   {"serve", "--data", dir, "--key", "k", "--listen", ":0"},
		"need a key":    {"serve", "--data", dir, "--listen", loopback(0)},
		"--tls-key":     {"serve", "--data", dir, "--key", "k", "--listen", loopback(0), "--tls-cert", "api.crt"},
		"--voters":      {"node", "--name", "a"},
		"--credentials": {"voter", "--region", "east", "--voters", "east=" + loopback(1)},
		"from 1 to 5":   {"local", "--dir", dir, "--regions", "6"},
		"no process":    {"local", "--dir", dir, "--pin", "mars=0"},
		"not a size":    {"serve", "--memory", "4"},
		"list of cores": {"local", "--dir", dir, "--pin", "all=one"},
		"Did you mean":  {"surve"},
	} {
		if output, code := start(t, args...).wait(); code == 0 || !strings.Contains(output, want) {
			t.Errorf("%v gave exit code %d and %q, want a refusal that says %q", args, code, output, want)
		}
	}
}
