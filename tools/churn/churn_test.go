package main

import (
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestTheModelAgreesWithANodeUntilAChangeIsWithheld(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, c *testcluster.Cluster) {
		node := c.Nodes[0]
		d := &driver{world: newWorld(1000, 1), client: must.Get(client.New(client.Config{
			Endpoints: []string{node.API + ":1"}, Key: testcluster.Key, Plaintext: true,
			DialOptions: []grpc.DialOption{grpc.WithContextDialer(node.Dial)},
		}))}
		defer d.client.Close()
		if err := d.load(t.Context()); err != nil {
			t.Fatal(err)
		}
		for range 2 * guestTime / time.Second {
			if err := d.round(t.Context(), 10, 50); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
		}
		if got := d.tally; got.failed+got.wrong > 0 || got.allowed < got.checks/4 || got.allowed > got.checks*3/4 {
			t.Fatalf("want right answers of both kinds, and got %+v", got)
		}

		for range 100 {
			d.world.step(time.Now())
		}
		d.recent = d.world.take()
		if err := d.round(t.Context(), 0, 200); err != nil || d.tally.wrong == 0 {
			t.Fatalf("want wrong answers, and got %+v, %v", d.tally, err)
		}
	})
}

func TestTheLiveDataKeepsItsSize(t *testing.T) {
	const objects = 1000
	w, stored := newWorld(objects, 1), map[key]bool{}
	lasting := func() int {
		for _, u := range w.take() {
			if u.remove {
				delete(stored, u.key)
			} else if u.expires.IsZero() {
				stored[u.key] = true
			}
		}
		return len(stored)
	}
	before, now := lasting(), time.Unix(1e9, 0)
	for range 10 * objects {
		now = now.Add(time.Second)
		w.step(now)
		if after := lasting(); after != before {
			t.Fatalf("%d relationships became %d", before, after)
		}
	}
	if w.created != 11*objects {
		t.Errorf("%d objects were created", w.created)
	}
}

func TestTheVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		change func(first, last *minute)
		faults int
	}{
		"level":               {func(_, last *minute) { last.figures[0].value = 109 }, 0},
		"warming up":          {func(first, _ *minute) { first.figures[0].value = 10 }, 0},
		"growing":             {func(_, last *minute) { last.figures[0].value = 111 }, 1},
		"growing, not judged": {func(_, last *minute) { last.figures[1].value = 200 }, 0},
		"a failed check":      {func(first, _ *minute) { first.failed = 1 }, 1},
		"a wrong answer":      {func(first, _ *minute) { first.wrong = 1 }, 1},
		"too few objects":     {func(_, last *minute) { last.created = 0 }, 1},
	} {
		minutes := make([]minute, 6)
		for i := range minutes {
			minutes[i] = minute{tally{created: 100}, []figure{{"memory", 100, true}, {"other", 100, false}}}
		}
		c.change(&minutes[0], &minutes[5])
		if faults := compare(io.Discard, minutes, 600); len(faults) != c.faults {
			t.Errorf("%s: the faults are %q", name, faults)
		}
	}
}
