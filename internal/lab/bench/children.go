package bench

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
)

// A check costs a generator least if one thread begins it, sends it and ends it (journal/generator.md). Go cannot keep goroutines
// together on a thread, so a run can be divided between child processes of one thread each. A child sends checks in one
// region and writes to all, so its tokens still cross regions.
//
// A child writes a line once its connections are open. When all have, the parent answers with the start time, in Unix nanoseconds.
// The child then writes its journal, and at the end saves the rest of its result to a file.

// startLead is the time in which every child is to learn the start time.
const startLead = 100 * time.Millisecond

// ChildPart is what one child does of a run.
type ChildPart struct {
	// Index counts from zero.
	Index int
	// Rate is that of all the children's checks.
	Rate float64
	// Region gets this child's checks.
	Region string
	// Record is where it saves its result.
	Record string
}

// Ready is a child's side of the start. It calls orphaned if the parent ends.
func Ready(parentOut io.Reader, parentIn io.Writer, orphaned func()) (time.Time, error) {
	fmt.Fprintln(parentIn, "ready")
	var nanoseconds int64
	if _, err := fmt.Fscanln(parentOut, &nanoseconds); err != nil {
		return time.Time{}, fmt.Errorf("read the start time: %w", err)
	}
	go func() {
		_, _ = io.Copy(io.Discard, parentOut) // An error is an end too.
		orphaned()
	}()
	return time.Unix(0, nanoseconds), nil
}

// drive sends a run's traffic, from this process or from children, and shows each page of their journals to visit.
func (s *Session) drive(ctx context.Context, config driver.Config, visit func(*driver.Page)) (*report.Measurement, []*history.Record, error) {
	drive := s.driveChildren
	if s.Child == nil {
		drive = s.driveHere
	}
	results, err := drive(ctx, config, visit)
	if err != nil {
		return nil, nil, err
	}
	total := &report.Measurement{}
	var records []*history.Record
	for _, result := range results {
		if err := total.Add(result.Measurement); err != nil {
			return nil, nil, err
		}
		if result.Record != nil {
			records = append(records, result.Record)
		}
	}
	return total, records, nil
}

// spooled runs a generator, and completes its result with the journal that it has passed to read.
func spooled(visit func(*driver.Page), generate func(read func(io.Reader) error) (*driver.Result, error)) (*driver.Result, error) {
	spool, err := driver.NewSpool()
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	result, err := generate(func(journal io.Reader) error { return driver.ReadJournal(io.TeeReader(journal, spool), visit) })
	if err != nil {
		return nil, err
	}
	return result, spool.Complete(result)
}

func (s *Session) driveHere(ctx context.Context, config driver.Config, visit func(*driver.Page)) ([]*driver.Result, error) {
	result, err := spooled(visit, func(read func(io.Reader) error) (*driver.Result, error) {
		out, in := io.Pipe()
		var reading errgroup.Group
		reading.Go(func() error {
			defer out.Close()
			return read(out)
		})
		config.Journal = in
		result, err := driver.Run(ctx, s.World, s.Target, config)
		return result, errors.Join(err, in.Close(), reading.Wait())
	})
	return []*driver.Result{result}, err
}

// driveChildren returns each child's result, and then what the servers used.
func (s *Session) driveChildren(ctx context.Context, config driver.Config, visit func(*driver.Page)) ([]*driver.Result, error) {
	regions, count := config.Regions(s.Target), config.Generators
	if count%len(regions) != 0 {
		return nil, fmt.Errorf("%d processes cannot share %d regions evenly; use a multiple of %[2]d", count, len(regions))
	}
	dir, err := os.MkdirTemp("", "pemba-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)

	var unready sync.WaitGroup
	unready.Add(count + 1)
	agree := sync.OnceValue(func() time.Time {
		unready.Wait()
		return cmp.Or(config.Start, time.Now().Add(startLead))
	})
	// Each of the goroutines below arrives exactly once, even if it fails first.
	group, ctx := errgroup.WithContext(ctx)
	results := make([]*driver.Result, count+1)
	for i := range results {
		group.Go(func() (err error) {
			arrive := sync.OnceFunc(unready.Done)
			defer arrive()
			ready := func() time.Time { arrive(); return agree() }
			if i == count {
				supervising := config
				supervising.Ready = func() (time.Time, error) { return ready(), nil }
				results[i], err = driver.Supervise(ctx, s.World, s.Target, supervising)
				return err
			}
			part := ChildPart{Index: i, Rate: config.Rate, Region: regions[i%len(regions)], Record: filepath.Join(dir, strconv.Itoa(i))}
			results[i], err = spooled(visit, func(read func(io.Reader) error) (*driver.Result, error) {
				if err := runChild(s.Child(ctx, part), ready, read); err != nil {
					return nil, fmt.Errorf("generator %d of %d: %w", i+1, count, err)
				}
				return driver.ReadResult(part.Record)
			})
			return err
		})
	}
	return results, group.Wait()
}

// runChild calls ready when the child is, and tells it the time that ready returns. It passes the child's journal to read.
func runChild(child *exec.Cmd, ready func() time.Time, read func(io.Reader) error) error {
	in, err := child.StdinPipe()
	if err != nil {
		return err
	}
	out, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	// If the child has failed, Wait says so.
	buffered := bufio.NewReader(out)
	if _, ended := buffered.ReadString('\n'); ended == nil {
		fmt.Fprintln(in, ready().UnixNano())
		if err = read(buffered); err != nil {
			in.Close() // That ends the child.
		}
	}
	return errors.Join(err, child.Wait())
}
