package decisions

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/config"
)

var quiet = slog.New(slog.DiscardHandler)

func decision(key, resourceType, id string, outcome Outcome) *Decision {
	return &Decision{
		Method: "/authzed.api.v1.PermissionsService/CheckPermission", Key: key, Resource: tuple.Object{Type: resourceType, ID: id}, Permission: "view",
		Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: "7f3a9c1e-51c2-4f0e-9d3b-7a6c5e4d3f21"}}, Outcome: outcome, Token: "AQAAAAAAAAAGfldu55bdNREEH-dLzrmmSg",
	}
}

func parse(text []byte) (events []Event) {
	for line := range bytes.Lines(text) {
		events = append(events, Event{})
		must.Do(json.Unmarshal(line, &events[len(events)-1]))
	}
	return events
}

// logOf opens a log, records decisions and closes it. It returns all the events of the file.
func logOf(c config.DecisionLog, all ...*Decision) []Event {
	l := must.Get(Open(c, "east-1", filepath.Dir(c.File), quiet))
	for _, d := range all {
		l.Record(d)
	}
	close(l.stop)
	<-l.done
	return parse(must.Get(os.ReadFile(c.File)))
}

func summary(events []Event) string {
	var words []string
	for _, e := range events {
		own, isOwn := strings.CutPrefix(e.Type, "pemba.log.")
		if !isOwn {
			own = e.Data.ResourceID
		}
		if e.Type != Checkpoint {
			words = append(words, own)
		}
	}
	return strings.Join(words, " ")
}

func TestADecisionMustPassEveryFilter(t *testing.T) {
	failed := decision("web", "doc", "failed", Allowed)
	failed.Failure = status.New(codes.Unavailable, "private")
	events := logOf(config.DecisionLog{File: t.TempDir() + "/log", Keys: []string{"web"}, Types: []string{"doc", "billing/*"}, Outcomes: []string{"denied", "error"}},
		decision("web", "doc", "kept", Denied), decision("web", "billing/bill", "prefix", Denied), failed,
		decision("job", "doc", "key", Denied), decision("web", "docs", "type", Denied), decision("web", "doc", "outcome", Allowed))
	if got := summary(events); got != "started kept prefix failed stopped" {
		t.Error(got)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.WriteFile(dir+"/keys", []byte("admin read-write secret"), 0o600))
	defer must.Get(Open(config.DecisionLog{File: dir + "/taken"}, "", dir, quiet)).Close()
	for want, c := range map[string]config.DecisionLog{
		"no outcome": {File: dir + "/a", Outcomes: []string{"deny"}}, "types or prefixes": {File: dir + "/a", Types: []string{"Doc"}},
		"at least": {File: dir + "/a", Keep: 1000}, "not a decision log": {File: dir + "/keys"}, "another process": {File: dir + "/taken"},
	} {
		if _, err := Open(c, "", dir, quiet); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestInputsAreLoggedOnlyOnRequest(t *testing.T) {
	d := decision("web", "doc", "plan", Allowed)
	d.Context, d.Assumed = must.Get(tuple.EncodeContext(must.Get(structpb.NewStruct(map[string]any{"ip": "a\nb"})))), "doc:cGxhbg#viewer@user:YW5h"
	for _, wanted := range []bool{false, true} {
		got := logOf(config.DecisionLog{File: t.TempDir() + "/log", Inputs: wanted}, d)[1].Data
		if got.InputsOmitted == wanted || (string(got.Context) == `{"ip":"a\nb"}`) != wanted || (got.Assumed == d.Assumed) != wanted {
			t.Errorf("with inputs %v: %+v", wanted, got)
		}
	}
}

func TestAStartAfterACrashRecordsAGap(t *testing.T) {
	for _, cutBytes := range []int{0, 1, 20} {
		c := config.DecisionLog{File: t.TempDir() + "/log"}
		logOf(c, decision("web", "doc", "first", Denied))
		if got := summary(logOf(c)); got != "started first stopped started stopped" {
			t.Errorf("after a clean stop: %s", got)
		}
		text, rotated := must.Get(os.ReadFile(c.File)), c.File+time.Now().UTC().Format(rotatedFormat)
		must.Do(os.Rename(c.File, rotated))
		if got := summary(logOf(c)); got != "started stopped" {
			t.Errorf("after a clean stop and a rotation: %s", got)
		}
		must.Do(os.Rename(rotated, c.File))
		must.Do(os.Truncate(c.File, int64(bytes.LastIndex(text, []byte(`{"specversion"`))+cutBytes)))
		if got := summary(logOf(c)); got != "started first stopped started gap started stopped" {
			t.Errorf("with %d bytes of the last line: %s", cutBytes, got)
		}
	}
}

func TestARunThatWroteNothingLeavesAGap(t *testing.T) {
	dir := t.TempDir()
	c := config.DecisionLog{File: dir + "/log"}
	logOf(c)
	full := must.Get(newLog(c, "east-1", quiet))
	full.mark = filepath.Join(dir, markFile)
	must.Get(markOpen(full.mark))
	full.start(new(brokenOutput), true)
	full.Record(decision("web", "doc", "lost", Denied))
	close(full.stop)
	<-full.done
	logOf(c)
	if got := summary(logOf(c)); got != "started stopped gap started stopped started stopped" {
		t.Error(got)
	}
}

// brokenOutput takes one byte and fails, until it is mended.
type brokenOutput struct {
	bytes.Buffer
	mended atomic.Bool
}

func (b *brokenOutput) Write(lines []byte) (int, error) {
	if b.mended.Load() {
		return b.Buffer.Write(lines)
	}
	return must.Get(b.Buffer.Write(lines[:1])), errors.New("the disk is full")
}

func (*brokenOutput) Close() error { return nil }

func TestAFileThatFailsBlocksNobodyAndEveryDecisionIsWrittenOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, out := must.Get(newLog(config.DecisionLog{}, "east-1", quiet)), new(brokenOutput)
		l.roomBytes = 10_000
		l.start(out, true)
		const total = 200
		for i := range total {
			l.Record(decision("web", "doc", strconv.Itoa(i), Denied))
			time.Sleep(100 * time.Millisecond)
			out.mended.Store(i >= total/2)
		}
		l.Close()
		next, dropped, checkpoints := 0, 0, 0
		for i, e := range parse(out.Bytes()) {
			switch {
			case e.Type == Gap:
				next, dropped = next+*e.Data.Dropped, dropped+*e.Data.Dropped
			case e.Type == Checkpoint:
				checkpoints++
			case e.Data.ResourceID == strconv.Itoa(next):
				next++
			case e.Data.Outcome != "":
				t.Fatalf("decision %s is where %d should be", e.Data.ResourceID, next)
			}
			if !strings.HasSuffix(e.ID, "-"+strconv.Itoa(i+1+dropped)) {
				t.Fatalf("line %d has the id %s, after %d were dropped", i+1, e.ID, dropped)
			}
		}
		if _, counted := l.Counts(); next != total || dropped == 0 || int(counted) != dropped || checkpoints == 0 {
			t.Errorf("%d decisions are accounted for, with %d dropped, %d counted as dropped, and %d checkpoints", next, dropped, counted, checkpoints)
		}
	})
}

func TestFullFilesAreRotatedAndTheOldestRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "log")
		f, _, err := openFile(path, 1000)
		must.Do(err)
		defer f.Close()
		var written []byte
		for i := range 100 {
			line := []byte(strings.Repeat("x", 40) + strconv.Itoa(i) + "\n")
			must.Get(f.Write(line))
			written = append(written, line...)
			time.Sleep(time.Second)
		}
		var kept []byte
		for _, name := range append(f.rotated(), path) {
			kept = append(kept, must.Get(os.ReadFile(name))...)
		}
		if !bytes.HasSuffix(written, kept) || len(kept) < 700 || len(kept) > 1050 {
			t.Errorf("kept:\n%s", kept)
		}

		must.Do(os.Rename(path, path+".moved"))
		must.Get(f.Write([]byte("next\n")))
		if got := must.Get(os.ReadFile(path)); string(got) != "next\n" || slices.Contains(f.rotated(), path+".moved") {
			t.Errorf("after another program moved the file: %q", got)
		}
	})
}

func FuzzAnyNameMakesOneLineOfJSON(f *testing.F) {
	for _, name := range []string{"plan", "a\"b\\c\n\x00", "é\xff", strings.Repeat("é", maxNameBytes)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		line := append(decision(name, name, name, Denied).appendData([]byte(`{"data":{`), nil), "}}"...)
		events := parse(line)
		if len(events) != 1 || !utf8.Valid(line) || (utf8.ValidString(name) && len(name) <= maxNameBytes && events[0].Data.ResourceID != name) {
			t.Errorf("%q became %s", name, line)
		}
	})
}

func BenchmarkRecord(b *testing.B) {
	l, d := must.Get(Open(config.DecisionLog{File: b.TempDir() + "/log", Keep: 64 << 20}, "east-1", b.TempDir(), quiet)), decision("web", "doc", "00000042-51c2-4f0e-9d3b-7a6c5e4d3f21", Allowed)
	defer l.Close()
	for b.Loop() {
		l.Record(d)
	}
	_, dropped := l.Counts()
	b.ReportMetric(float64(dropped)/float64(b.N), "dropped/op")
}
