package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Merge adds up the results of one run's machines, and verifies their records together against the state
// in dir. With a target, it first reads the commits that no record holds.
func Merge(ctx context.Context, dir string, t *target.Target, paths []string) (*report.Report, error) {
	total := &report.Measurement{}
	var records []*history.Record
	var start history.Snapshot
	for _, path := range paths {
		result, err := driver.ReadResult(path)
		if err != nil {
			return nil, err
		}
		if err := total.Add(result.Measurement); err != nil {
			return nil, fmt.Errorf("%s is not from the same run: %w", path, err)
		}
		r := result.Record
		if r != nil && (start.Token == "" || r.Start.Revision < start.Revision) {
			start = r.Start
		}
		if r != nil && r.End.Token != "" {
			records = append(records, r)
		}
	}
	if len(total.Parts) == 0 && total.Floor != nil {
		return report.New(total.Floor, nil), whole(total.Floor)
	}
	if err := whole(total); err != nil {
		return nil, err
	}
	s, err := Open(dir, total.Settings.Spec, t, io.Discard)
	if err != nil {
		return nil, err
	}
	if s.state.At.Token == "" {
		s.state.At = start // The first run that is merged began at the data as it was loaded.
	}
	if len(records) < len(total.Parts) {
		s.state.Behind = true
		return report.New(total, nil), s.save()
	}
	if t == nil || records[0].Opaque {
		return s.verified(ctx, total, nil, records)
	}
	if err := s.catchUp(ctx, start); err != nil {
		return nil, err
	}
	log := newFollower(s.World, t.Changes, start)
	for _, r := range records {
		log.note(r.Writes, history.Snapshot{})
	}
	return s.verified(ctx, total, log, records)
}

// whole fails if a machine's record is missing.
func whole(m *report.Measurement) error {
	switch {
	case len(m.Parts) == 0:
		return errors.New("none of the files is from a generator")
	case len(m.Parts) != m.Settings.Generators:
		return fmt.Errorf("the run had %d generators, and only %d are here", m.Settings.Generators, len(m.Parts))
	case slices.Contains(m.Settings.Scenarios, workload.Onboarding) && len(m.Onboarded) == 0:
		return errors.New("the onboarding scenario needs the record of `pemba bench onboard`, which makes its imports")
	case m.Floor != nil:
		return whole(m.Floor)
	}
	return nil
}

// MachineCPU measures a server machine's CPU time over the measured seconds of a run, for Merge.
func MachineCPU(ctx context.Context, from time.Time, length time.Duration, role string) (*driver.Result, error) {
	var times [2]time.Duration
	if time.Since(from) > time.Second {
		return nil, errors.New("the measured seconds have already begun")
	}
	for i, at := range []time.Time{from, from.Add(length)} {
		if !pause.For(ctx, time.Until(at)) {
			return nil, ctx.Err()
		}
		var err error
		if times[i], err = cpu.Machine(); err != nil {
			return nil, err
		}
	}
	host, err := os.Hostname()
	usage := report.Usage{Name: host, Role: role, Seconds: (times[1] - times[0]).Seconds()}
	return &driver.Result{Measurement: &report.Measurement{Usage: []report.Usage{usage}}}, err
}
