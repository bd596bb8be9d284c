package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/examples/postgres/library"
)

const pageSize, filterSize = 50, 1000

// trial times the calls of one user.
type trial struct {
	library.Library
	viewable client.Resources
	// These are the right answers. sees is indexed by a document's number.
	folders []string
	visible []int
	sees    []bool
}

func newTrial(l library.Library, c *company, u *user) *trial {
	t := &trial{Library: l, sees: make([]bool, len(c.documents))}
	t.viewable = client.Resources{Type: "document", Permission: "view", Subject: client.Object{Type: "user", ID: u.name}}
	t.folders, t.visible = c.visibleTo(u)
	for _, i := range t.visible {
		t.sees[i] = true
	}
	return t
}

// run warms nothing up, so its slowest times include a node's first cover.
func (t *trial) run(ctx context.Context) (err error) {
	fmt.Printf("%s sees %d documents and %d folders\n", t.viewable.Subject.ID, len(t.visible), len(t.folders))
	for _, call := range []struct {
		name   string
		rounds int
		time   func(context.Context) (time.Duration, error)
	}{{"pause", *rounds, pause}, {"page", *rounds, t.page}, {"search", *rounds, t.search}, {"cover", *rounds, t.cover}, {"filter", 10 * *rounds, t.filter}} {
		if !isChosen(*calls, call.name) {
			continue
		}
		stop := t.keepChecking(ctx)
		times := make([]time.Duration, call.rounds)
		for i := 0; i < len(times) && err == nil; i++ {
			times[i], err = call.time(ctx)
		}
		checks, checkErr := stop()
		if err = cmp.Or(err, checkErr); err != nil {
			return fmt.Errorf("%s: %w", call.name, err)
		}
		fmt.Printf("  %-6s %s | checks beside it: %s\n", call.name, summarize(times), summarize(checks))
	}
	return nil
}

func summarize(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	ms := func(percent int) float64 { return times[min(len(times)*percent/100, len(times)-1)].Seconds() * 1000 }
	return fmt.Sprintf("p50 %6.1f  p99 %6.1f  max %6.1f ms of %5d", ms(50), ms(99), ms(100), len(times))
}

// pause shows what checks take beside nothing.
func pause(context.Context) (time.Duration, error) {
	began := time.Now()
	time.Sleep(30 * time.Millisecond)
	return time.Since(began), nil
}

// page bans the user from their newest document, and lists with that write's token.
func (t *trial) page(ctx context.Context) (time.Duration, error) {
	want, banned, user := t.visible, "document:none", "user:"+t.viewable.Subject.ID
	if len(want) > 0 {
		banned, want = "document:"+idOf(want[0]), want[1:]
	}
	token, err := t.Write(ctx, library.Add(banned, "banned", user))
	if err != nil {
		return 0, err
	}
	took, listErr := t.list(ctx, library.Query{Token: token}, want)
	t.viewable.Token, err = t.Write(ctx, library.Remove(banned, "banned", user))
	return took, cmp.Or(listErr, err)
}

// search takes a word that an eighth of the titles have, or one that a few hundred have.
func (t *trial) search(ctx context.Context) (time.Duration, error) {
	word := strings.Fields(titleOf(rand.IntN(len(t.sees))))[3*rand.IntN(2)]
	var want []int
	for i := 0; i < len(t.visible) && len(want) < pageSize; i++ {
		if strings.Contains(titleOf(t.visible[i])+" ", word+" ") {
			want = append(want, t.visible[i])
		}
	}
	return t.list(ctx, library.Query{Token: t.viewable.Token, Words: word}, want)
}

func (t *trial) list(ctx context.Context, q library.Query, want []int) (time.Duration, error) {
	q.User, q.Size = t.viewable.Subject.ID, pageSize
	began := time.Now()
	page, err := t.List(ctx, q)
	took := time.Since(began)
	if err == nil && !slices.EqualFunc(page, want[:min(len(want), pageSize)], func(d library.Document, i int) bool { return d.ID == idOf(i) }) {
		err = fmt.Errorf("wrong page: %v", page)
	}
	return took, err
}

// freshen makes a write, so that the next call has a token that is as new as can be.
func (t *trial) freshen(ctx context.Context) (err error) {
	t.viewable.Token, err = t.Write(ctx, library.Add("folder:spare", "parent", "folder:unshared"))
	return err
}

func (t *trial) cover(ctx context.Context) (time.Duration, error) {
	if err := t.freshen(ctx); err != nil {
		return 0, err
	}
	began := time.Now()
	cover, err := t.Pemba.Cover(ctx, t.viewable, "parent")
	took := time.Since(began)
	folders := cover.Through[client.Through{Relation: "parent", ObjectType: "folder"}]
	slices.Sort(folders)
	if right := cover.Exact && slices.Equal(folders, t.folders); err == nil && !right {
		err = fmt.Errorf("wrong cover, of %d folders", len(folders))
	}
	return took, err
}

// filter asks about other documents each time. Half are drawn from those that the user sees.
func (t *trial) filter(ctx context.Context) (time.Duration, error) {
	var ids, want []string
	for n := range filterSize {
		i := rand.IntN(len(t.sees))
		if n%2 == 0 && len(t.visible) > 0 {
			i = t.visible[rand.IntN(len(t.visible))]
		}
		if ids = append(ids, idOf(i)); t.sees[i] {
			want = append(want, ids[n])
		}
	}
	if err := t.freshen(ctx); err != nil {
		return 0, err
	}
	began := time.Now()
	got, err := t.Pemba.Filter(ctx, t.viewable, ids)
	took := time.Since(began)
	if err == nil && !slices.Equal(got.IDs, want) {
		err = fmt.Errorf("wrong filter: got %d ids, want %d", len(got.IDs), len(want))
	}
	return took, err
}

// keepChecking sends checks on a schedule, and times each from when it was due.
func (t *trial) keepChecking(ctx context.Context) (stop func() ([]time.Duration, error)) {
	var checks errgroup.Group
	var mu sync.Mutex
	var times []time.Duration
	sending, end := context.WithCancel(ctx)
	checks.Go(func() error {
		for due := time.Now(); *checkRate > 0 && sending.Err() == nil; due = due.Add(time.Second / time.Duration(*checkRate)) {
			time.Sleep(time.Until(due))
			checks.Go(func() error {
				err := t.check(ctx, rand.IntN(len(t.sees)))
				mu.Lock()
				defer mu.Unlock()
				times = append(times, time.Since(due))
				return err
			})
		}
		return nil
	})
	return func() ([]time.Duration, error) {
		end()
		err := checks.Wait()
		return times, err
	}
}

func (t *trial) check(ctx context.Context, i int) error {
	result, err := t.Pemba.Check(ctx, client.Check{Resource: client.Object{Type: "document", ID: idOf(i)}, Permission: "view", Subject: t.viewable.Subject})
	mayBeBanned := len(t.visible) > 0 && i == t.visible[0]
	if err == nil && !mayBeBanned && result.Allowed != t.sees[i] {
		return fmt.Errorf("wrong check of %s", idOf(i))
	}
	return err
}
