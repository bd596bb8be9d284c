package driver

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/platform/pause"
)

// pageEvery is short enough that encoding a page delays no check by much.
const pageEvery = 50 * time.Millisecond

// Page is what a generator has recorded in a short time. A journal is a stream of pages. A generator keeps nothing
// that it has written to its journal, so its memory does not grow with the run.
type Page struct {
	Writes []history.Write
	// Acknowledged is the snapshot of one of the writes, if any was acknowledged.
	Acknowledged history.Snapshot
	Checks       []history.Check
	Cells        []report.Cell
	Slow         []report.SlowChecks
}

// journal writes a generator's pages. It is safe for concurrent use.
type journal struct {
	// maxChecks keeps a server that is always stale from filling the disk.
	maxChecks int

	mu     sync.Mutex // guards the rest
	page   Page
	checks int
}

func (j *journal) addWrite(w history.Write, acknowledged history.Snapshot) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.page.Writes, j.page.Acknowledged = append(j.page.Writes, w), cmp.Or(acknowledged, j.page.Acknowledged)
}

func (j *journal) addCheck(c history.Check) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.checks++; j.checks <= j.maxChecks {
		j.page.Checks = append(j.page.Checks, c)
	}
}

// start writes a page now and then. The function that it returns writes the last, and reports any failure.
func (j *journal) start(out io.Writer, meter *report.Meter) (finish func() error) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		var page Page
		var err error
		for encoder, more := gob.NewEncoder(out), true; more; {
			more = pause.For(ctx, pageEvery)
			j.mu.Lock()
			page, j.page = j.page, Page{Writes: page.Writes[:0], Checks: page.Checks[:0], Slow: page.Slow}
			j.mu.Unlock()
			if page.Cells, page.Slow = meter.Take(page.Slow[:0]); err == nil {
				err = encoder.Encode(&page)
			}
		}
		ended <- err
	}()
	return func() error {
		stop()
		return <-ended
	}
}

// ReadJournal visits each page of a journal.
func ReadJournal(in io.Reader, visit func(*Page)) error {
	for decoder := gob.NewDecoder(in); ; {
		var page Page
		switch err := decoder.Decode(&page); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("read a generator's journal: %w", err)
		}
		visit(&page)
	}
}

// Spool keeps a journal in a temporary file until the run is over.
type Spool struct{ *os.File }

// NewSpool returns an empty spool, whose file goes when it is closed.
func NewSpool() (Spool, error) {
	file, err := os.CreateTemp("", "pemba-journal-")
	if err != nil {
		return Spool{}, err
	}
	return Spool{file}, os.Remove(file.Name())
}

// Complete adds the journal to the rest of its generator's result.
func (s Spool) Complete(r *Result) error {
	if _, err := s.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return ReadJournal(bufio.NewReader(s), func(p *Page) {
		r.Record.Writes, r.Record.Checks = append(r.Record.Writes, p.Writes...), append(r.Record.Checks, p.Checks...)
		r.Measurement.Cells, r.Measurement.Slow = append(r.Measurement.Cells, p.Cells...), append(r.Measurement.Slow, p.Slow...)
	})
}
