package verify

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// peakRecords imitates five minutes of the target's traffic from 20 generators. Every check is "allowed".
func peakRecords(b *testing.B) (*workload.World, []*history.Record) {
	const generators, seconds, writesPerSecond, checks = 20, 300, 20_000, 156_000
	w, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: 7, Tuples: 200_000_000})
	if err != nil {
		b.Fatal(err)
	}
	traffic, err := w.Traffic([]string{workload.HugeGroup, workload.HotFolder, workload.Deep, workload.NewEnemy}, 2_000_000)
	if err != nil {
		b.Fatal(err)
	}
	records := make([]*history.Record, generators)
	for i := range records {
		records[i] = &history.Record{Spec: w.Spec()}
	}
	random, revision := rand.New(rand.NewPCG(1, 2)), tuple.Revision(0)
	standing := map[uint8][]workload.Edit{}
	for second := range seconds {
		at := time.Duration(second) * time.Second
		for _, s := range traffic.Streams(writesPerSecond) {
			for range int(s.PerSecond) {
				edit := workload.Edit{Draw: random.Uint64(), Action: s.Action}
				if queue := standing[s.Action]; len(queue) > int(s.PerSecond) {
					edit, standing[s.Action] = queue[0], queue[1:]
					edit.Undo = true
				} else if s.Undone {
					standing[s.Action] = append(queue, edit)
				}
				revision++
				r := records[random.IntN(generators)]
				r.Writes, r.End.Revision = append(r.Writes, history.Write{Edit: edit, Sent: at, Done: at + 1, Revision: revision}), revision
			}
		}
		for i := range checks / seconds {
			r := records[i%generators]
			r.Checks = append(r.Checks, history.Check{Query: traffic.Query(random.Uint64()), Sent: at, Revision: revision, Answer: history.Allowed})
		}
	}
	return w, records
}

func BenchmarkPeak(b *testing.B) {
	w, records := peakRecords(b)
	for b.Loop() {
		state := &history.State{}
		result, err := Run(w, state, records...)
		if err != nil {
			b.Fatal(err)
		}
		b.Logf("%d writes left %d tuples changed; %d of %d checks are denied", result.Writes, len(state.Changed), result.Broken(), result.Compared())
	}
}

func BenchmarkMesh(b *testing.B) {
	w, err := workload.New(workload.Spec{Workload: "mesh-tangled", Seed: 7, Tuples: 20_000_000})
	if err != nil {
		b.Fatal(err)
	}
	traffic, _ := w.Traffic([]string{workload.WideGroup}, 1)
	record, streams := &history.Record{Spec: w.Spec()}, traffic.Streams(1)
	for i := range uint64(150_000) {
		record.End.Revision++
		edit := workload.Edit{Draw: i, Action: streams[i%uint64(len(streams))].Action}
		record.Writes = append(record.Writes, history.Write{Edit: edit, Revision: record.End.Revision})
		record.Checks = append(record.Checks, history.Check{Query: traffic.Query(i), Revision: record.End.Revision, Answer: history.Allowed})
	}
	for b.Loop() {
		result, err := Run(w, &history.State{}, record)
		if err != nil {
			b.Fatal(err)
		}
		b.Logf("%d of %d checks are denied", result.Broken(), result.Compared())
	}
}
