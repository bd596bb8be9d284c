// Package bench loads, drives and verifies a workload on any authzed.api.v1 server. It keeps what the
// server holds in a state directory, so that one load serves any number of verified runs.
//
// The packages below it, each of which imports only those before it: workload computes data and
// traffic; history is the record of a run; verify checks records; report counts latencies; target is the
// server; lean is a cheap gRPC client; driver sends the traffic; floor is a bare echo to compare it with.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
)

// DefaultPatience is that of a new Session.
const DefaultPatience = time.Minute

// Session is one data set on one target.
type Session struct {
	World *workload.World
	// Target may be nil for Merge.
	Target *target.Target
	// Progress gets notes and, if Bars is set, progress bars.
	Progress io.Writer
	Bars     bool
	// Child, if set, returns the command for one part of a run. Each of the run's generators is then a process, which calls Ready.
	Child func(ctx context.Context, part ChildPart) *exec.Cmd
	// Patience is how long the verifier may wait for the server once a run's calls have ended.
	Patience time.Duration

	dir   string
	state *history.State
	// adopted counts the commits that catchUp has read since the last verification. unread is set if it could not.
	adopted int
	unread  bool
}

// Open returns a session with the state kept in dir, or with none if dir is empty.
func Open(dir string, spec workload.Spec, t *target.Target, progress io.Writer) (*Session, error) {
	world, err := workload.New(spec)
	if err != nil {
		return nil, err
	}
	s := &Session{World: world, Target: t, Progress: progress, Patience: DefaultPatience, dir: dir, state: &history.State{Spec: spec}}
	if dir == "" {
		return s, nil
	}
	state, err := history.ReadState(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case state.Spec != spec:
		return nil, fmt.Errorf("%s is the state of the data set %+v, not %+v; use another state directory", dir, state.Spec, spec)
	default:
		s.state = state
	}
	return s, nil
}

func (s *Session) save() error {
	if s.dir == "" {
		return nil
	}
	return s.state.Save(s.dir)
}

// Load loads this machine's part of the base data and of the scenarios' data, unless it is loaded already.
func (s *Session) Load(ctx context.Context, scenarios []string, part target.Part, streams int) error {
	if err := s.World.CheckScenarios(scenarios); err != nil {
		return err
	}
	if streams < 1 {
		return errors.New("a load needs at least one stream")
	}
	if len(s.state.Loaded) > 0 {
		if _, err := s.Target.Head(ctx, s.Target.Nodes...); err != nil {
			return fmt.Errorf("%s says that the data is loaded; remove it if this is a new server: %w", s.dir, err)
		}
	} else if err := s.Target.WriteSchema(ctx, s.World); err != nil {
		return fmt.Errorf("write the schema: %w", err)
	}
	// Scenarios that are loaded with the base are noted too. The first run would otherwise read all their rows back through Watch.
	first := len(s.state.Loaded) == 0 && s.state.At.Token == "" && part.Of == 1
	for _, scenario := range append([]string{""}, scenarios...) {
		if slices.Contains(s.state.Loaded, scenario) || s.World.Estimate(scenario) == 0 {
			continue
		}
		if err := s.load(ctx, target.Load{World: s.World, Scenario: scenario, Part: part, Streams: streams, Resume: s.state.Loading}); err != nil {
			return err
		}
		if first {
			if err := s.noteLoaded(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteLoaded notes the snapshot that is exactly the loaded data, so that every later write can be read from there.
func (s *Session) noteLoaded(ctx context.Context) (err error) {
	if s.state.At, err = s.Target.Head(ctx, s.Target.Nodes...); err != nil {
		return err
	}
	return s.save()
}

func (s *Session) load(ctx context.Context, l target.Load) error {
	name := l.Scenario
	if name == "" {
		name = s.World.Spec().Workload
	}
	s.state.Loading = true
	if err := s.save(); err != nil {
		return err
	}
	bar := progressbar.NewOptions64(s.World.Estimate(l.Scenario)/int64(l.Part.Of), progressbar.OptionSetWriter(s.Progress),
		progressbar.OptionSetDescription("loading "+name), progressbar.OptionThrottle(time.Second), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetVisibility(s.Bars))
	var sent atomic.Int64
	l.Progress = func(tuples int) {
		// The size is an estimate, and the bar must not fill before the end. A bar that cannot be drawn stops nothing.
		_ = bar.Set64(min(sent.Add(int64(tuples)), bar.GetMax64()-1))
	}
	began := time.Now()
	err := s.Target.LoadAtOnce(ctx, l)
	_ = bar.Finish()
	if errors.Is(err, target.ErrLoadedBefore) {
		s.state.Loading = false
		err = errors.Join(err, s.save())
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", name, err)
	}
	took := time.Since(began)
	fmt.Fprintf(s.Progress, "loaded %s: %d tuples in %s (%.0f a second)\n", name, sent.Load(), took.Round(100*time.Millisecond), float64(sent.Load())/took.Seconds())
	s.state.Loaded, s.state.Loading = append(s.state.Loaded, l.Scenario), false
	return s.save()
}

// Run drives one run from this machine alone, and verifies it unless its sample is zero.
// A broken promise is in the report, not the error, and so is a failure of the server to answer the verifier.
func (s *Session) Run(ctx context.Context, config driver.Config) (*report.Report, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	if config.SyncRate > 0 && !strings.Contains(s.World.Schema(), "definition group {\n\trelation member: user") {
		return nil, errors.New("a directory sync needs a workload whose groups have users as members, such as quillhouse")
	}
	head, err := s.Target.Head(ctx, s.Target.Nodes...)
	if err != nil {
		return nil, err
	}
	if s.state.At.Token == "" {
		s.state.At = head
	}
	if config.Sample > 0 {
		if err := s.catchUp(ctx, head); err != nil {
			return nil, err
		}
	}
	s.state.Behind = true // Until the run is verified, the state lacks its writes.
	if err := s.save(); err != nil {
		return nil, err
	}
	var beside errgroup.Group
	ended := make(chan struct{})
	var onboarded []report.Onboarded
	if slices.Contains(config.Scenarios, workload.Onboarding) {
		beside.Go(func() (err error) {
			onboarded, err = s.onboard(ctx, ended)
			return err
		})
	}
	log := newFollower(s.World, s.Target.Changes, head)
	following, stopFollowing := context.WithCancel(ctx)
	if config.Sample > 0 {
		go log.follow(following)
	}
	directory := newDirectorySync(s.Target, log, config.Settings)
	if config.SyncRate > 0 {
		config.Beside = func(ctx context.Context, origin time.Time) {
			directory.run(ctx, origin.Add(time.Duration(config.Warmup)*time.Second), time.Duration(config.Seconds)*time.Second)
		}
	}
	measurement, records, err := s.drive(ctx, config, func(p *driver.Page) {
		if config.Sample > 0 && head.Revision != 0 {
			log.note(p.Writes, p.Acknowledged)
		}
	})
	stopFollowing()
	close(ended)
	if err := errors.Join(err, beside.Wait()); err != nil {
		return nil, err
	}
	measurement.Onboarded, measurement.Synced = onboarded, directory.summary(config.Seconds)
	if config.Sample == 0 {
		return report.New(measurement, nil), nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	if err := errors.Join(s.audit(ctx, config, log, records), directory.readBack(ctx)); err != nil {
		return unverified(measurement, err), nil
	}
	r, err := s.verified(ctx, measurement, log, records)
	if r != nil && r.Verification != nil {
		r.Verification.Add(&directory.result)
	}
	return r, err
}

// audit completes each generator's record.
func (s *Session) audit(ctx context.Context, config driver.Config, log *follower, records []*history.Record) error {
	group, ctx := errgroup.WithContext(ctx)
	config.Changes = log.changes
	for _, record := range records {
		group.Go(func() error { return driver.Audit(ctx, s.World, s.Target, config, record) })
	}
	return group.Wait()
}
