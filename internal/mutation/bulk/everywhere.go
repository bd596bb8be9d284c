package bulk

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/storage/replica"
)

// question is asked of every node at once.
type question[Reply any] struct {
	// about says what a node that fails did not do.
	about string
	ask   func(*placement.Member) (Reply, error)
	// take is given each reply in turn, and reports whether the import could go on without any more.
	take func(name string, reply Reply) (enough bool)
	// isLate picks the nodes that get the short allowance. Nil picks all.
	isLate func(name string) bool
}

// askEverywhere returns once every node has replied, or enough have and the rest have used up their allowance.
// Their calls go on.
func askEverywhere[Reply any](ctx context.Context, logger *slog.Logger, routes *replica.Routes, q question[Reply]) {
	type result struct {
		member *placement.Member
		reply  Reply
		err    error
	}
	awaited := slices.DeleteFunc(slices.Clone(routes.Placement.Members()), func(m *placement.Member) bool { return m.State == placement.Failed })
	results, began := make(chan result, len(awaited)), time.Now()
	for _, m := range awaited {
		go func() {
			reply, err := q.ask(m)
			results <- result{m, reply, err}
		}()
	}
	isPunctual := func(m *placement.Member) bool { return q.isLate != nil && !q.isLate(m.Name) }
	var sufficedAt time.Time
	for len(awaited) > 0 {
		var overdue <-chan time.Time
		if !sufficedAt.IsZero() {
			overdue = time.After(allowance(sufficedAt.Sub(began), 0, !slices.ContainsFunc(awaited, isPunctual)) - time.Since(sufficedAt))
		}
		select {
		case r := <-results:
			awaited = slices.DeleteFunc(awaited, func(m *placement.Member) bool { return m == r.member })
			if r.err != nil {
				logger.Warn("import: a node did not "+q.about, "node", r.member.Name, "error", r.err)
			} else if enough := q.take(r.member.Name, r.reply); enough && sufficedAt.IsZero() {
				sufficedAt = time.Now()
			}
		case <-overdue:
			return
		case <-ctx.Done():
			return
		}
	}
}

// majority returns a question's take for which any replies from most of the regions with nodes are enough. No commit may rest on it.
func majority[Reply any](routes *replica.Routes) func(string, Reply) bool {
	answered := newHolding(routes, routes.Placement.Copies(nil))
	return func(name string, _ Reply) bool {
		answered.holders[name] = routes.Placement.Slots(name)
		return answered.checkDurable() == nil
	}
}
