package sim

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// logRecord is every record that any voter has called committed. It places the writes that timed out, and gives
// each snapshot its time. No two voters, and no two runs of one, may ever disagree about a revision.
type logRecord struct {
	t       *testing.T
	readers sync.WaitGroup

	mu      sync.Mutex // guards the fields below
	records map[tuple.Revision]change.Record
	head    tuple.Revision
	// Until aheadUntil, the log's time may be ahead by so much, since most clocks have been.
	ahead      time.Duration
	aheadUntil time.Time
}

func newLogRecord(t *testing.T) *logRecord {
	l := &logRecord{t: t, records: map[tuple.Revision]change.Record{}}
	t.Cleanup(l.readers.Wait)
	return l
}

// follow reads a running voter's log from its start, until the voter stops.
func (l *logRecord) follow(p *testcluster.Process) {
	name, log := p.Name, p.Voter.Log
	l.readers.Go(func() {
		for after := tuple.Revision(0); ; {
			encoded, last, err := log.Read(l.t.Context(), after, 1<<20)
			if err == nil {
				l.add(name, encoded)
				after = last
				continue
			}
			if errors.Is(err, change.ErrTrimmed) {
				after = max(after, log.Status().Trimmed)
			}
			select {
			case <-log.Done():
				return
			default:
			}
			if !pause.For(l.t.Context(), 50*time.Millisecond) {
				return
			}
		}
	})
}

func (l *logRecord) add(voter string, encoded []byte) {
	records, err := change.DecodeRecords(encoded)
	if err != nil {
		l.t.Errorf("%s: %v", voter, err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range records {
		known, seen := l.records[r.Revision]
		if seen && !bytes.Equal(change.AppendRecord(nil, &known), change.AppendRecord(nil, &r)) && !l.t.Failed() {
			l.t.Errorf("P1: %s has committed %+v in place of %+v", voter, r, known)
		}
		// A voter reads another's clock only to within half of their round trip.
		ahead := time.Until(r.Time.UTC())
		if excused := time.Now().Before(l.aheadUntil) && ahead < l.ahead+time.Second; ahead > time.Second && !excused && !l.t.Failed() {
			l.t.Errorf("expiry: the time of revision %d is %v ahead", r.Revision, ahead)
		}
		l.records[r.Revision], l.head = r, max(l.head, r.Revision)
	}
}

func (l *logRecord) allowTimeAhead(by time.Duration, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ahead, l.aheadUntil = by, until
}

func (l *logRecord) last() tuple.Revision {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head
}

// hasSchema reports whether a schema was committed after one revision and by another.
func (l *logRecord) hasSchema(after, through tuple.Revision) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for revision := after + 1; revision <= through; revision++ {
		if l.records[revision].Kind == change.Schema {
			return true
		}
	}
	return false
}

// through returns the records up to a revision, each at the index of its revision.
func (l *logRecord) through(last tuple.Revision) []change.Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	records := make([]change.Record, last+1)
	for revision := tuple.Revision(1); revision <= last; revision++ {
		records[revision] = l.records[revision]
		if r := records[revision]; r.Revision != revision || r.Time < records[revision-1].Time {
			l.t.Fatalf("P1: revision %d is missing from the log, or its time goes back: %+v", revision, r)
		}
	}
	return records
}
