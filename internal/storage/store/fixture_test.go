package store

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

var testCluster = &ident.Cluster{Name: [8]byte{1}, HashKey: [16]byte{2}, TokenKey: [16]byte{3}}

func testConfig(fs vfs.FS, deltaBytes int) Config {
	return Config{FS: fs, Dir: "data", DeltaBytes: deltaBytes, Limits: testLimits, MergeRows: 1}
}

func tryOpen(fs vfs.FS) (*Store, error) { return Open(testConfig(fs, 0)) }

// openStore opens a store that holds every slot. The test fails if the store leaves a file open.
func openStore(t testing.TB, fs vfs.FS) *Store { return openStoreWith(t, fs, 0) }

func openStoreWith(t testing.TB, fs vfs.FS, deltaBytes int) *Store {
	counted := &countingFS{FS: fs}
	s := must.Get(Open(testConfig(counted, deltaBytes)))
	t.Cleanup(func() {
		if _ = s.Close(); counted.open.Load() != 0 {
			t.Errorf("%d segments were left open", counted.open.Load())
		}
		s, counted = nil, nil // The testing package keeps this function until all the subtests of its parent have ended.
	})
	s.Hold(ident.AllSlots(), ident.SlotSet{})
	return s
}

var testLimits = list.Limits{Resource: 12, Subject: 6}

func applyOne(s *Store, body change.Body) {
	must.Do(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: 1, Body: body}}))
}

// atOnce is a Reach that lets a copy be ahead of its store, as earlier releases did.
func atOnce(tuple.Revision) error { return nil }

// pipe keeps frames between a sender and a receiver.
type pipe [][]byte

func (p *pipe) send(frame []byte) error {
	*p = append(*p, bytes.Clone(frame))
	return nil
}

func (p *pipe) recv() (frame []byte, _ error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	frame, *p = (*p)[0], (*p)[1:]
	return frame, nil
}

func stage(t testing.TB, s *Store, partition Partition, tuples []tuple.Tuple) error {
	frames, err := deal(t, s, partition, tuples)
	if err != nil {
		return err
	}
	return s.Stage(t.Context(), partition, frames.recv)
}

// deal returns the frames that bring a node its partition of some relationships.
func deal(t testing.TB, s *Store, partition Partition, tuples []tuple.Tuple) (*pipe, error) {
	spool := s.NewSpool(testCluster)
	defer spool.Close()
	spool.limit = max(len(tuples)*20, 512)
	for i := range tuples {
		if err := spool.Add(&tuples[i]); err != nil {
			return nil, err
		}
	}
	var frames pipe
	err := spool.Send(t.Context(), func(frame []byte) error {
		return frames.send(must.Get(IndexFrame(frame)).Select(nil, &partition.Slots))
	})
	return &frames, err
}
