package verify_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The rules that depend on time, on one write: a new document, acknowledged 10.1 s into the run.
func TestFreshnessIsJudgedByWhenTheCheckWasSent(t *testing.T) {
	w, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: 1, Tuples: 10_000})
	if err != nil {
		t.Fatal(err)
	}
	const before, written, second = tuple.Revision(5), tuple.Revision(6), time.Second
	edit := workload.Edit{Draw: 1}
	write := w.Write(edit)
	owner := workload.Query{Resource: write.Probe.Resource, Subject: write.Updates[1].Subject}

	for name, c := range map[string]struct {
		opaque    bool
		check     history.Check
		want      verify.Violation
		undecided int
	}{
		"under 5 s stale":          {check: history.Check{Sent: 15 * second, Revision: before, Answer: history.Denied}},
		"over 5 s stale":           {check: history.Check{Sent: 16 * second, Revision: before, Answer: history.Denied}, want: verify.StaleSnapshot},
		"consistent and stale":     {check: history.Check{Class: history.FullyConsistent, Sent: 11 * second, Revision: before, Answer: history.Denied}, want: verify.StaleSnapshot},
		"ahead of its snapshot":    {check: history.Check{Sent: 11 * second, Revision: before, Answer: history.Allowed}, want: verify.WrongAnswer},
		"behind its snapshot":      {check: history.Check{Sent: 11 * second, Revision: written, Answer: history.Denied}, want: verify.WrongAnswer},
		"opaque, before the write": {opaque: true, check: history.Check{Sent: 9 * second, Answer: history.Allowed}, want: verify.WrongAnswer},
		"opaque, soon after":       {opaque: true, check: history.Check{Sent: 12 * second, Answer: history.Denied}, undecided: 1},
		"opaque, with the token":   {opaque: true, check: history.Check{Sent: 12 * second, AtLeast: written, Answer: history.Denied}, want: verify.WrongAnswer},
		"opaque, long after":       {opaque: true, check: history.Check{Sent: 18 * second, Answer: history.Denied}, want: verify.WrongAnswer},
		"opaque, right":            {opaque: true, check: history.Check{Sent: 18 * second, Answer: history.Allowed}},
	} {
		c.check.Query, c.check.Done = owner, c.check.Sent+time.Millisecond
		record := &history.Record{
			Spec: w.Spec(), Opaque: c.opaque, Start: history.Snapshot{Revision: before}, End: history.Snapshot{Revision: written},
			Writes: history.Writes{{Edit: edit, Sent: 10 * second, Done: 10*second + 100*time.Millisecond, Revision: written}},
			Checks: []history.Check{c.check},
		}
		got, err := verify.Run(w, &history.State{}, record)
		if err != nil {
			t.Fatal(err)
		}
		if got.Undecided != c.undecided || got.Broken() != got.Violations[c.want] || (c.want != "") != (got.Broken() == 1) {
			t.Errorf("%s: got %+v, want the violation %q and %d undecided", name, got, c.want, c.undecided)
		}
	}
}
