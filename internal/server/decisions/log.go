package decisions

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/server/auth"
)

// The types of the log's own events. A decision's type is its method.
const (
	Started    = "pemba.log.started"
	Checkpoint = "pemba.log.checkpoint"
	Gap        = "pemba.log.gap"
	Stopped    = "pemba.log.stopped"
)

const (
	// There are two buffers, each of about 80,000 decisions. Only the part that has been used takes memory.
	bufferBytes = 32 << 20
	// A buffer is written after flushInterval, or once it has flushBytes.
	flushInterval      = 200 * time.Millisecond
	flushBytes         = 1 << 20
	checkpointInterval = 10 * time.Second
	// closeTimeout is how long a stop waits for a disk that hangs.
	closeTimeout = 5 * time.Second
	// warningTime is the window of the alert PembaDecisionsDropped.
	warningTime = 5 * time.Minute
	// markFile is in the node's directory from the start until the last line is durable.
	markFile   = "decision-log-open"
	timeFormat = "2006-01-02T15:04:05.000Z"
)

// Log is an open decision log.
type Log struct {
	keys     []string
	types    auth.Types
	outcomes []Outcome
	inputs   bool
	// roomBytes is how much may be pending.
	roomBytes int
	// opening is how every event begins, up to its number.
	opening    string
	mark       string
	logger     *slog.Logger
	wake       chan struct{}
	stop, done chan struct{}
	// failedUploads counts the tries to move a file to the bucket that have failed, and isUnshipped says that the last has.
	failedUploads atomic.Int64
	isUnshipped   atomic.Bool
	// writingSince is when the write that is under way began, if there is one.
	writingSince atomic.Pointer[time.Time]
	// unshippedFile is the oldest that the output has left on the disk as it closed.
	unshippedFile string

	mu      sync.Mutex // guards the fields below
	pending []byte
	// last is the number of the last event. A decision that is dropped takes one too.
	last int64
	// gap counts the decisions that have been dropped since the last in pending.
	gap               int64
	recorded, dropped int64
	// unshipped is what has been removed from the disk, and is not yet in a gap.
	unshipped loss
	// lostAt is when decisions were last put in a gap.
	lostAt time.Time
	// timeText is the time of the millisecond timeMillis.
	timeMillis int64
	timeText   []byte
}

// Open starts the log of the named node, whose data is in a directory.
func Open(c config.DecisionLog, node, dataDir string, logger *slog.Logger) (*Log, error) {
	l, err := newLog(c, node, logger)
	if err != nil {
		return nil, err
	}
	f, complete, err := openFile(strings.ReplaceAll(c.File, "{node}", node), int64(cmp.Or(c.Keep, defaultKeepBytes)))
	if err != nil {
		return nil, fmt.Errorf("open the decision log: %w", err)
	}
	var out output = f
	if c.Bucket != "" {
		if out, err = startShipping(f, strings.TrimSuffix(c.Bucket, "/")+"/"+node, l); err != nil {
			return nil, errors.Join(fmt.Errorf("the decision log's bucket: %w", err), f.Close())
		}
	}
	l.mark = filepath.Join(dataDir, markFile)
	mayLack, err := markOpen(l.mark)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("note that the decision log is open: %w", err), out.Close())
	}
	l.start(out, complete && !mayLack)
	return l, nil
}

func newLog(c config.DecisionLog, node string, logger *slog.Logger) (l *Log, err error) {
	l = &Log{keys: c.Keys, inputs: c.Inputs, roomBytes: bufferBytes, logger: logger, wake: make(chan struct{}, 1), stop: make(chan struct{}), done: make(chan struct{})}
	l.opening = string(appendString([]byte(`{"specversion":"1.0","source":`), "pemba/"+node)) + `,"id":"` + rand.Text()[:12] + "-"
	if len(c.Types) > 0 {
		if l.types, err = auth.ParseTypes(strings.Join(c.Types, ",")); err != nil {
			return nil, fmt.Errorf("the decision log's types are %q, but must be types or prefixes, such as doc,billing/*", c.Types)
		}
	}
	known := []Outcome{Allowed, Denied, Conditional, Listed, Failed}
	for _, name := range c.Outcomes {
		if l.outcomes = append(l.outcomes, Outcome(name)); !slices.Contains(known, Outcome(name)) {
			return nil, fmt.Errorf("the decision log has no outcome %q; choose among %v", name, known)
		}
	}
	if c.Keep != 0 && c.Keep < leastKeepBytes {
		return nil, fmt.Errorf("the decision log must keep at least %v", config.Bytes(leastKeepBytes))
	}
	return l, nil
}

// output takes whole lines. After an error it is given those that it has not taken again.
type output interface {
	Write(lines []byte) (taken int, _ error)
	Close() error
}

func (l *Log) start(out output, complete bool) {
	l.pending = make([]byte, 0, l.roomBytes+flushBytes)
	if !complete {
		l.note(Gap, `"cause":"the previous process did not close the log, or its last files are gone"`)
		l.logger.Warn("the decision log may lack the last decisions of the previous process")
	}
	l.note(Started, "")
	go l.run(out)
}

// Record logs a decision if it passes the filters. It never waits for the file, and keeps nothing of d.
func (l *Log) Record(d *Decision) {
	if !l.types.Covers(d.Resource.Type) || !among(l.keys, d.Key) || !among(l.outcomes, d.outcome()) {
		return
	}
	inputs := d.inputs(l.inputs)
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(l.pending)
	if before >= l.roomBytes {
		l.last, l.gap, l.dropped = l.last+1, l.gap+1, l.dropped+1
		return
	}
	l.recorded++
	l.begin(d.Method)
	l.pending = append(d.appendData(l.pending, inputs), "}}\n"...)
	if before < flushBytes && len(l.pending) >= flushBytes {
		pause.Wake(l.wake)
	}
}

func among[T comparable](filter []T, value T) bool {
	return len(filter) == 0 || slices.Contains(filter, value)
}

// begin appends an event up to the first field of its data.
func (l *Log) begin(kind string) {
	if now := time.Now(); now.UnixMilli() != l.timeMillis {
		l.timeMillis, l.timeText = now.UnixMilli(), now.UTC().AppendFormat(l.timeText[:0], timeFormat)
	}
	l.last++
	b := strconv.AppendInt(append(l.pending, l.opening...), l.last, 10)
	b = append(append(b, `","type":"`...), kind...)
	b = append(append(b, `","time":"`...), l.timeText...)
	l.pending = append(b, `","data":{`...)
}

// note appends one of the log's own events.
func (l *Log) note(kind, data string) {
	l.begin(kind)
	l.pending = append(append(l.pending, data...), "}}\n"...)
}

// Counts returns how many decisions have been recorded, and how many dropped.
func (l *Log) Counts() (recorded, dropped int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recorded, l.dropped
}

// FailedUploads returns how often a file could not be moved to the bucket.
func (l *Log) FailedUploads() int64 { return l.failedUploads.Load() }

// Warnings says what status should of a log, which may be nil.
func (l *Log) Warnings() (found []string) {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gap > 0 || time.Since(l.lostAt) < warningTime {
		found = append(found, "The decision log has lost decisions in the last five minutes, because its file or its bucket did not keep up")
	}
	if since := l.writingSince.Load(); since != nil && time.Since(*since) > checkpointInterval {
		found = append(found, "The decision log has not been written for over 10 s, and a restart would lose the decisions that wait. Check its disk, or the reader of its pipe")
	}
	if l.isUnshipped.Load() {
		found = append(found, "The decision log does not reach its bucket. The node's log says why")
	}
	return found
}

func (l *Log) noteUnshipped(lost loss) {
	l.mu.Lock()
	defer l.mu.Unlock()
	u := &l.unshipped
	u.decisions, u.inGaps, u.hasUnknown = u.decisions+lost.decisions, u.inGaps+lost.inGaps, u.hasUnknown || lost.hasUnknown
	l.dropped += lost.decisions
}

func (l *Log) isStopping() bool {
	select {
	case <-l.stop:
		return true
	default:
		return false
	}
}

// swap returns the pending events, followed by their gap and by an event of the given kind, if there is one.
func (l *Log) swap(empty []byte, kind string) (full []byte, gap int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if gap, l.gap = l.gap, 0; gap > 0 {
		l.note(Gap, fmt.Sprintf(`"cause":"the file did not keep up","dropped":%d`, gap))
	}
	const unshipped = `"cause":"earlier files were removed before they reached the bucket"`
	if count := l.unshipped.decisions + l.unshipped.inGaps; count > 0 {
		l.note(Gap, fmt.Sprintf(`%s,"dropped":%d`, unshipped, count))
	}
	if l.unshipped.hasUnknown {
		l.note(Gap, unshipped)
	}
	gap, l.unshipped = gap+l.unshipped.decisions, loss{}
	if gap > 0 {
		l.lostAt = time.Now()
	}
	if kind != "" {
		l.note(kind, fmt.Sprintf(`"recorded":%d,"dropped":%d`, l.recorded, l.dropped))
	}
	full, l.pending = l.pending, empty
	return full, gap
}

func (l *Log) run(out output) {
	defer close(l.done)
	flushes, checkpoints := time.NewTicker(flushInterval), time.NewTicker(checkpointInterval)
	defer flushes.Stop()
	defer checkpoints.Stop()
	buffer, unreported := make([]byte, 0, l.roomBytes+flushBytes), int64(0)
	for kind := ""; kind != Stopped; {
		select {
		case <-l.stop:
			kind = Stopped
		case <-checkpoints.C:
			kind = Checkpoint
		case <-flushes.C:
			kind = ""
		case <-l.wake:
			kind = ""
		}
		var gap int64
		buffer, gap = l.swap(buffer[:0], kind)
		if unreported += gap; unreported > 0 && kind != "" {
			l.logger.Warn("decisions are missing from the log, because its file or its bucket did not keep up", "dropped", unreported)
			unreported = 0
		}
		if !l.write(out, buffer) {
			_ = out.Close() // The mark stays.
			return
		}
	}
	if err := out.Close(); err != nil {
		l.logger.Warn("the decision log may have lost its last lines, so the next start will record a gap", "error", err)
	} else {
		markClosed(l.mark, l.unshippedFile)
	}
}

// write tries until it succeeds or the log is closed. Meanwhile the other buffer fills, and then decisions are dropped.
func (l *Log) write(out output, lines []byte) bool {
	l.writingSince.Store(new(time.Now()))
	defer l.writingSince.Store(nil)
	for failures := 0; len(lines) > 0; failures++ {
		taken, err := out.Write(lines)
		if lines = lines[taken:]; err == nil {
			break
		}
		if failures%60 == 0 {
			l.logger.Error("the decision log cannot be written, and is tried again each second", "error", err)
		}
		select {
		case <-time.After(time.Second):
		case <-l.stop:
			return false
		}
	}
	return true
}

// Close writes the pending decisions. If it cannot, the next start records a gap.
func (l *Log) Close() {
	close(l.stop)
	select {
	case <-l.done:
	case <-time.After(closeTimeout):
	}
}
