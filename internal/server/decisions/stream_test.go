package decisions

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/config"
)

const (
	childVariable  = "PEMBA_TEST_LOGS_TO_STDOUT"
	childDecisions = 5000
)

// logBesideMessages is the child's part: it prints messages while its log is written, and after.
func logBesideMessages(dir string) {
	l := must.Get(Open(config.DecisionLog{File: "/dev/stdout"}, "east-1", dir, quiet))
	for range childDecisions {
		l.Record(decision("web", "doc", "plan", Denied))
	}
	close(l.stop)
	for ended := false; !ended; {
		select {
		case <-l.done:
			ended = true
		default:
		}
		fmt.Fprintln(os.Stderr, "a message")
	}
}

func TestALogSharesAnyStandardOutputWithTheProcessesMessages(t *testing.T) {
	if dir := os.Getenv(childVariable); dir != "" {
		logBesideMessages(dir)
		return
	}
	path := filepath.Join(t.TempDir(), "out")
	for name, open := range map[string]func() (in, out *os.File){
		"a file": func() (in, out *os.File) { return nil, must.Get(os.Create(path)) },
		"a pipe": func() (in, out *os.File) {
			in, out, err := os.Pipe()
			must.Do(err)
			return in, out
		},
		"a socket": func() (in, out *os.File) {
			ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
			return os.NewFile(uintptr(ends[0]), "in"), os.NewFile(uintptr(ends[1]), "out")
		},
	} {
		in, out := open()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"="+t.TempDir()), out, out
		must.Do(child.Start())
		must.Do(out.Close())
		var text []byte
		if in != nil {
			text = must.Get(io.ReadAll(in))
			must.Do(in.Close())
		}
		err := child.Wait()
		if in == nil {
			text = must.Get(os.ReadFile(path))
		}
		whole := 0
		for line := range bytes.Lines(text) {
			if e := new(Event); json.Unmarshal(line, e) == nil && e.Data.Outcome == Denied {
				whole++
			}
		}
		if err != nil || whole != childDecisions {
			t.Errorf("%s has %d whole decisions of %d: %v", name, whole, childDecisions, err)
		}
	}
}

func TestLinesThatStayInAPipeAreAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		path := filepath.Join(dir, "pipe")
		must.Do(unix.Mkfifo(path, 0o600))
		for _, want := range []string{"", "gap started plan stopped", "started plan stopped"} { // At first nothing reads.
			l := must.Get(Open(config.DecisionLog{File: path}, "east-1", dir, quiet))
			l.Record(decision("web", "doc", "plan", Denied))
			close(l.stop)
			if time.Sleep(time.Second); want != "" {
				reader, text := must.Get(os.Open(path)), make([]byte, pieceBytes)
				if got := summary(parse(text[:must.Get(reader.Read(text))])); got != want {
					t.Errorf("got %q, want %q", got, want)
				}
				must.Do(reader.Close())
			}
			<-l.done
		}
	})
}
