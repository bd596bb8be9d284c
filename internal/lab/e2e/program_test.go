package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/cli"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// asProgram makes the test binary act as pemba, for itself and for the processes that it starts.
const asProgram = "PEMBA_E2E_AS_PROGRAM"

var firstPort = flag.Int("ports", 31000, "the first of the 1,500 loopback ports to use")

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
	}
	if signal.Ignored(os.Interrupt) {
		signal.Notify(make(chan os.Signal, 1), os.Interrupt) // A child inherits a signal that is ignored, but not one that is caught.
	}
	os.Exit(longTests.Run(m))
}

// program is one running pemba command.
type program struct {
	t      *testing.T
	cmd    *exec.Cmd
	output output
	exited chan struct{}
}

// output is what a program has printed. It may be read while the program runs.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(p)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

func start(t *testing.T, args ...string) *program {
	t.Helper()
	return startCommand(t, append([]string{self(t)}, args...))
}

// self returns the path of this commit's pemba.
func self(t *testing.T) string {
	t.Helper()
	path, err := os.Executable()
	must(t, err)
	return path
}

func startCommand(t *testing.T, argv []string) *program {
	t.Helper()
	p := &program{t: t, cmd: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), asProgram+"=1", "PEMBA_KEY=", "GORACE=atexit_sleep_ms=0 halt_on_error=1")
	p.cmd.Stdout, p.cmd.Stderr = &p.output, &p.output
	must(t, p.cmd.Start())
	go func() {
		defer close(p.exited)
		_ = p.cmd.Wait() // ProcessState says how it ended.
	}()
	t.Cleanup(func() {
		if output, _ := p.signal(syscall.SIGINT); t.Failed() {
			t.Logf("%v said:\n%s", argv[1:], output)
		}
	})
	return p
}

// wait returns the program's output and its exit code.
func (p *program) wait() (string, int) {
	<-p.exited
	return p.output.String(), p.cmd.ProcessState.ExitCode()
}

func (p *program) signal(s syscall.Signal) (string, int) {
	_ = p.cmd.Process.Signal(s) // It may have ended already.
	return p.wait()
}

// await polls until the condition holds, and fails the test if the program ends first.
func (p *program) await(what string, holds func() bool) {
	p.t.Helper()
	for deadline := time.After(90 * time.Second); !holds(); {
		select {
		case <-p.exited:
			p.t.Fatalf("the program ended before %s", what)
		case <-deadline:
			p.t.Fatalf("gave up waiting for %s", what)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (p *program) awaitServing(client *testcluster.Client) {
	p.t.Helper()
	p.await("it served", func() bool {
		reply, _ := health.NewHealthClient(client.Conn).Check(p.t.Context(), &health.HealthCheckRequest{})
		return reply.GetStatus() == health.HealthCheckResponse_SERVING
	})
}

// watchExit returns a function that reports whether a running process has ended.
// It follows the process and not its number, which a busy machine soon gives to another.
func watchExit(t *testing.T, pid int) (ended func() bool) {
	t.Helper()
	process, err := os.FindProcess(pid)
	must(t, err)
	must(t, process.Signal(syscall.Signal(0)))
	return func() bool { return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone) }
}

// startLocal runs `pemba local` until it has written a manifest.
func startLocal(t *testing.T, dir string, args ...string) (*program, *local.Manifest) {
	t.Helper()
	return startLocalOf(t, self(t), dir, args...)
}

func startLocalOf(t *testing.T, binary, dir string, args ...string) (*program, *local.Manifest) {
	t.Helper()
	os.Remove(filepath.Join(dir, "cluster.json"))
	p := startCommand(t, append([]string{binary, "local", "--dir", dir, "--key", testcluster.Key, "--memory", "64MiB"}, args...))
	var manifest *local.Manifest
	p.await("cluster.json appeared", func() bool {
		manifest, _ = local.ReadManifest(dir)
		return manifest != nil
	})
	return p, manifest
}

// freePorts returns a base port for a few ports, or for a small local cluster. Those use three short runs
// of their 1,000 ports, so that they can interleave. It keeps a listener on the port before the
// base, so that other tests on the machine choose another.
func freePorts(t *testing.T) int {
	t.Helper()
	const stride, ranges = 30, 16
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		base := *firstPort + stride*rand.IntN(ranges)
		if claim, err := net.Listen("tcp", loopback(base-1)); err == nil {
			t.Cleanup(func() { claim.Close() })
			return base
		}
	}
	t.Fatal("no range of ports is free")
	return 0
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func viewer(doc, user int) string { return fmt.Sprintf("doc:d%d#viewer@user:u%d", doc, user) }

const smallSchema = "definition user {}\ndefinition doc { relation viewer: user }"
