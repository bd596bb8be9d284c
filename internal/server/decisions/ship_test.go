package decisions

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testbucket"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/config"
)

func TestAllThatIsLoggedReachesTheBucket(t *testing.T) {
	getenv, dir := testbucket.Start(t).Through(t, nil), t.TempDir()
	for _, name := range []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_CA_BUNDLE"} {
		t.Setenv(name, getenv(name))
	}
	for _, id := range []string{"first", "second"} {
		l := must.Get(Open(config.DecisionLog{File: dir + "/log", Bucket: testbucket.URL + "/logs"}, "east-1", t.TempDir(), quiet))
		l.Record(decision("web", "doc", id, Denied))
		close(l.stop)
		<-l.done
	}
	b, prefix := must.Get(bucket.Open(t.Context(), testbucket.URL, getenv)), testbucket.URL+"/logs/east-1/"
	var text []byte
	for _, entry := range must.Get(b.List(prefix)) {
		text = append(text, must.Get(io.ReadAll(must.Get(gzip.NewReader(must.Get(b.Open(prefix+entry.Name))))))...)
	}
	if got, left := summary(parse(text)), must.Get(os.ReadDir(dir)); got != "started first stopped started second stopped" || len(left) > 0 {
		t.Errorf("the bucket has %q, and the disk %v", got, left)
	}
}

// openUnshipped opens a log whose bucket takes nothing.
func openUnshipped(dir string) (*Log, *file) {
	l := must.Get(newLog(config.DecisionLog{}, "east-1", quiet))
	f, complete, err := openFile(filepath.Join(dir, "logs", "log"), 50_000)
	must.Do(err)
	s := &shipped{file: f, log: l, stop: func() {}, done: make(chan struct{})}
	close(s.done)
	f.remove, l.mark = s.giveUp, filepath.Join(dir, markFile)
	l.start(s, !must.Get(markOpen(l.mark)) && complete)
	return l, f
}

func eventsOnDisk(f *file) (events []Event) {
	for _, path := range f.rotated() {
		events = append(events, parse(must.Get(os.ReadFile(path)))...)
	}
	return events
}

func TestEveryDecisionThatIsRemovedUnshippedIsInAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		must.Get(markOpen(filepath.Join(dir, markFile))) // The last run crashed.
		l, f := openUnshipped(dir)
		const total = 1000
		for i := range total {
			if l.Record(decision("web", "doc", "plan", Denied)); i%10 == 0 {
				time.Sleep(flushInterval + time.Millisecond)
			}
		}
		if len(l.Warnings()) != 1 {
			t.Errorf("status says %q", l.Warnings())
		}
		l.Close()
		kept, inGaps, hasUnknown := 0, 0, false
		for _, e := range eventsOnDisk(f) {
			switch {
			case e.Type == Gap && e.Data.Dropped == nil:
				hasUnknown = true
			case e.Type == Gap:
				inGaps += *e.Data.Dropped
			case e.Data.Outcome != "":
				kept++
			}
		}
		if _, counted := l.Counts(); kept+inGaps != total || kept > total/4 || int(counted) != inGaps || !hasUnknown {
			t.Errorf("%d decisions are kept, %d are in gaps, and %d are counted; the crash is told: %v", kept, inGaps, counted, hasUnknown)
		}
	})
}

func TestFilesThatWaitedForTheBucketAndHaveGoneAreAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		for _, want := range []string{"started stopped", "started stopped started stopped", "gap started stopped"} {
			if strings.HasPrefix(want, "gap") {
				must.Do(os.RemoveAll(filepath.Join(dir, "logs")))
			}
			l, f := openUnshipped(dir)
			l.Close()
			if got := summary(eventsOnDisk(f)); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAnUploadThatIsStillBeingTriedFailsEachMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := must.Get(newLog(config.DecisionLog{}, "east-1", quiet))
		must.Do((&shipped{log: l}).watch(func() error {
			time.Sleep(time.Second)
			for minutes := range int64(5) {
				if l.FailedUploads() != minutes || int64(len(l.Warnings())) != min(minutes, 1) {
					t.Errorf("after %d minutes %d uploads have failed, and status says %q", minutes, l.FailedUploads(), l.Warnings())
				}
				time.Sleep(time.Minute)
			}
			return nil
		}))
	})
}
