package archive

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// machines returns the clients of one load, each with a node in another region.
func machines(t *testing.T, cluster *testcluster.Cluster) (all []fixture) {
	for i := range 3 {
		f := through(t, cluster.Nodes[2*i], "")
		f.ID, f.Resume, f.Member = "shared", true, loading.Member{Index: i, Of: 3}
		all = append(all, f)
	}
	return all
}

// together runs something on all the machines at once.
func together(all []fixture, run func(i int, f fixture) (Totals, error)) ([]Totals, []error) {
	totals, errs := make([]Totals, len(all)), make([]error, len(all))
	var runs sync.WaitGroup
	for i, f := range all {
		runs.Go(func() { totals[i], errs[i] = run(i, f) })
	}
	runs.Wait()
	return totals, errs
}

func loadTogether(all []fixture, rows [][]string) ([]Totals, []error) {
	return together(all, func(i int, f fixture) (Totals, error) { return f.load(rows[i]) })
}

func TestMachinesCommitOneLoadOnceAndOnlyWhenAllHaveStaged(t *testing.T) {
	simulate(t, banSchema, func(f fixture, cluster *testcluster.Cluster) {
		all, rows := machines(f.T, cluster), [][]string{viewers(100), nil, {"doc:1#banned@user:ana"}}
		var awaited [][]int
		all[0].Waiting = func(missing []int) { awaited = append(awaited, missing) }
		_, errs := together(all, func(i int, m fixture) (Totals, error) {
			if i == 2 {
				time.Sleep(2 * loading.OfferLife)
				f.want(nil)
			}
			return m.load(rows[i])
		})
		if err := errors.Join(errs...); err != nil || !strings.HasSuffix(fmt.Sprint(awaited), "[2] []]") {
			f.Fatal(err, awaited)
		}
		f.want(slices.Concat(rows...))

		f.client.MustWrite(testcluster.Delete(rows[0][0]))
		if totals, err := all[0].load(rows[0]); err != nil || !totals.Repeated {
			f.Errorf("a repeat gave %+v, %v", totals, err)
		}
		if _, err := all[1].load(viewersOf("bo", 5)); err == nil || !strings.Contains(err.Error(), "other rows") {
			f.Errorf("other rows gave %v", err)
		}
		for _, p := range cluster.Nodes { // They forget the verdict.
			p.Stop()
			p.Start()
		}
		cluster.AwaitSettled()
		all = machines(f.T, cluster)
		if _, err := all[2].load(rows[2]); !errors.Is(err, loading.ErrNoVerdict) {
			f.Errorf("a late repeat gave %v", err)
		}
		if totals, errs := loadTogether(all, rows); errors.Join(errs...) != nil || !totals[1].Repeated {
			f.Errorf("a late repeat by all gave %+v, %v", totals, errs)
		}
		all[0].want(slices.Concat(rows...)[1:])
		for _, p := range cluster.Nodes {
			cluster.Await("the spills to go", func() bool { return p.Stagings() == 0 })
		}
	})
}

func TestARowThatTwoMachinesHaveIsNamedByBothOrTheLastCounts(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		const twice = "doc:7#viewer@user:bo"
		all, rows := machines(f.T, cluster), [][]string{viewers(100), viewersOf("bo", 100), {twice + "[near]"}}
		_, errs := loadTogether(all, rows)
		for i, want := range []string{twice, "rows.txt:8: " + twice, "rows.txt:1: " + twice} {
			if unfinished, ok := errors.AsType[*UnfinishedError](errs[i]); !ok || unfinished.InDoubt || !strings.HasPrefix(errs[i].Error(), want) {
				f.Errorf("machine %d gave %v", i, errs[i])
			}
		}
		all[0].Overwrite = true
		if _, errs := loadTogether(all, rows); errs[1] == nil || !strings.Contains(errs[1].Error(), "must overwrite, or none") {
			f.Errorf("with one machine that overwrites: %v", errs)
		}
		f.want(nil)
		all[1].Overwrite, all[2].Overwrite = true, true
		if totals, errs := loadTogether(all, rows); errors.Join(errs...) != nil || totals[1].Resumed != 100 {
			f.Fatal(totals, errs)
		}
		f.want(slices.DeleteFunc(slices.Concat(rows...), func(row string) bool { return row == twice }))
	})
}

func TestMachinesMustAgreeOnTheirNumber(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		_, errs := together(machines(f.T, cluster), func(i int, m fixture) (Totals, error) {
			if i == 1 {
				time.Sleep(10 * time.Second)
				m.Member.Of = 2
				if _, err := m.load(nil); err == nil || !strings.Contains(err.Error(), "must agree") {
					f.Errorf("as one of two: %v", err)
				}
				m.Member.Of = 3
			}
			return m.load(nil)
		})
		if err := errors.Join(errs...); err != nil {
			f.Error(err)
		}
	})
}

func TestANodeThatMissedAPartIsSentItAndGoesOnServing(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		all, rows, victim := machines(f.T, cluster), [][]string{viewers(100), viewersOf("bo", 100), viewersOf("cy", 100)}, cluster.Nodes[5]
		victim.Crash()
		staged := make(chan struct{})
		all[1].Waiting = func([]int) {
			select {
			case staged <- struct{}{}:
			default:
			}
		}
		var routes any
		_, errs := together(all, func(i int, m fixture) (Totals, error) {
			if i == 0 {
				<-staged
				victim.Start()
				cluster.AwaitSettled()
				routes = victim.Node.Replica.Routes()
			}
			return m.load(rows[i])
		})
		if err := errors.Join(errs...); err != nil {
			f.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		if !victim.Client().MustAllow(wire.Latest(), rows[1][0]) || routes != victim.Node.Replica.Routes() {
			f.Error("the node lacks a row, or had to fetch the load")
		}
		f.want(slices.Concat(rows...))
	})
}

func TestARepeatWithinAPartOfAPipeHasItsLines(t *testing.T) {
	f, rows := start(t, testSchema), viewers(200)
	pipe := struct{ io.Reader }{strings.NewReader(strings.Join(slices.Insert(rows, 5, rows[2]), "\n") + "\n")}
	if _, err := f.Import(t.Context(), File{Name: "pipe", Reader: pipe}); err == nil || !strings.Contains(err.Error(), "pipe:6: "+rows[2]+" repeats line 3") {
		t.Error(err)
	}
}

func wantDoubt(t *testing.T, err error) {
	t.Helper()
	if unfinished, ok := errors.AsType[*UnfinishedError](err); !ok || !unfinished.InDoubt {
		t.Errorf("a machine whose rows were committed said: %v", err)
	}
}

var errRevoked = status.Error(codes.Unauthenticated, "the secret has been revoked")

func TestAMachineThatIsRefusedAfterItsOfferIsInDoubt(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		all, rows, offered := machines(f.T, cluster), [][]string{nil, viewers(5), nil}, false
		all[1].Nodes[0] = hooked{all[1].Nodes[0], func(method string, call func() error) error {
			if offered {
				return errRevoked
			}
			if method == loading.JoinMethod {
				offered = true
			}
			return call()
		}}
		_, errs := loadTogether(all, rows)
		f.want(rows[1])
		wantDoubt(f.T, errs[1])
	})
}

func TestEveryMachineSharesTheFirstOnesDoubt(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		all, rows := machines(f.T, cluster), [][]string{nil, viewers(5), nil}
		committed := false
		all[0].Resume = false // Or else its first calls to commit would only ask about earlier runs.
		all[0].Nodes[0] = hooked{all[0].Nodes[0], func(method string, call func() error) error {
			switch {
			case method != loading.CommitMethod:
				return call()
			case committed:
				return errRevoked
			}
			committed = call() == nil
			return status.Error(codes.Unavailable, "the reply was lost")
		}}
		_, errs := loadTogether(all, rows)
		f.want(rows[1])
		for _, err := range errs {
			wantDoubt(f.T, err)
		}
	})
}

func TestMachinesCannotGiveANameToARunThatHadNone(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		all, rows := machines(f.T, cluster), [][]string{viewers(100), viewersOf("bo", 100), viewersOf("cy", 1)}
		if _, err := f.load(slices.Concat(rows...)); err != nil {
			f.Fatal(err)
		}
		f.client.MustWrite(testcluster.Delete(rows[0][0]))
		all[0].Overwrite, all[1].Overwrite, all[2].Overwrite = true, true, true
		_, errs := loadTogether(all, rows)
		for i, err := range errs {
			if err == nil || !strings.Contains(err.Error(), "imported the same rows") {
				f.Errorf("machine %d gave %v", i, err)
			}
		}
		f.want(slices.Concat(rows...)[1:])
	})
}
