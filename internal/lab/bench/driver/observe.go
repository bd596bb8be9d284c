package driver

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Supervise is for a process whose children send the traffic. It calls c.Ready once the nodes are warm, and returns what
// the servers and proxies did in the measured seconds. Reading that would make a child late.
func Supervise(ctx context.Context, w *workload.World, t *target.Target, c Config) (*Result, error) {
	r, err := newRun(w, t, c)
	if err != nil {
		return nil, err
	}
	r.awaitWarm(ctx)
	if err := r.setOrigin(); err != nil {
		return nil, err
	}
	return &Result{Measurement: r.observe(ctx, r.checked, r.Proxies)}, nil
}

// awaitWarm waits, up to a bound, while any node that gets checks is still reading its data into memory.
func (r *run) awaitWarm(ctx context.Context) {
	const patience, pollEvery = 5 * time.Minute, 250 * time.Millisecond
	if r.traffic.Has(workload.Cold) {
		return
	}
	began := time.Now()
	for _, n := range r.checked {
		for r.target.Metrics(ctx, n)["pemba_warming"] > 0 {
			if time.Since(began) > patience {
				slog.Warn("measuring although a node is still warming", "node", n.Name)
				return
			}
			pause.For(ctx, pollEvery)
		}
	}
}

// observation is the state of the servers at one moment.
type observation struct {
	// times has the generator's CPU time after the servers'.
	times []cpu.Time
	// metrics has the proxies' after the checked nodes'.
	metrics []target.Metrics
}

func (r *run) observeAt(ctx context.Context, at time.Duration, observed []*target.Node) observation {
	var pids []int
	for _, p := range r.Servers {
		pids = append(pids, p.PID)
	}
	r.sleepUntil(ctx, at)
	if r.Measuring != nil {
		r.Measuring(at < r.length)
	}
	o := observation{append(cpu.Trees(pids), cpu.Self()), make([]target.Metrics, len(observed))}
	var reading sync.WaitGroup
	for i, n := range observed {
		reading.Go(func() { o.metrics[i] = r.target.Metrics(ctx, n) })
	}
	reading.Wait()
	return o
}

// firstObservation is a little before the measured seconds, if the warm-up has their load. Observing takes the generator's cores for tens of milliseconds.
func (r *run) firstObservation() time.Duration {
	warmup := time.Duration(r.Warmup) * time.Second
	if warmup < 2*time.Second || r.Flood > 0 {
		return warmup
	}
	return warmup - time.Second/2
}

// observe returns what the servers did in the measured seconds, at their end.
func (r *run) observe(ctx context.Context, nodes, proxies []*target.Node) *report.Measurement {
	out := &report.Measurement{Nodes: map[string]report.Node{}}
	observed := slices.Concat(nodes, proxies)
	from := r.firstObservation()
	before, after := r.observeAt(ctx, from, observed), r.observeAt(ctx, r.length, observed)
	measured := float64(r.Seconds) / (r.length - from).Seconds()
	host, _ := os.Hostname() // A generator's name is only a label.
	for i, p := range append(slices.Clone(r.Servers), Process{Name: host, Role: report.RoleGenerator}) {
		used := after.times[i].Since(before.times[i])
		out.Usage = append(out.Usage, report.Usage{Name: p.Name, Role: p.Role, Seconds: measured * used.Total().Seconds(), SystemSeconds: measured * used.System.Seconds()})
	}
	for i, p := range proxies {
		grown := func(name string) float64 {
			return max(0, after.metrics[len(nodes)+i][name]-before.metrics[len(nodes)+i][name])
		}
		out.Usage = append(out.Usage, report.Usage{Name: host + " " + p.Name, Role: report.RoleProxy, Seconds: measured * grown("process_cpu_seconds_total")})
		out.Gathering.Add(report.Gathering{
			Checks: grown("pemba_proxy_sent_checks_total"), Messages: grown("pemba_proxy_sent_messages_total"),
			Bytes: grown("pemba_proxy_sent_bytes_total"), Resent: grown("pemba_proxy_resent_checks_total") + grown("pemba_proxy_hedged_checks_total"),
		})
	}
	for i, m := range after.metrics[:len(nodes)] {
		if len(m) == 0 || len(before.metrics[i]) == 0 {
			continue
		}
		node := report.Node{
			Rounds:     map[string]float64{},
			Owned:      m[`pemba_resident_relationships{kind="owned"}`],
			OwnedBytes: m[`pemba_resident_bytes{kind="owned"}`],
			Copies:     m[`pemba_resident_relationships{kind="copies"}`],
		}
		for name, n := range m {
			if label, ok := strings.CutPrefix(name, `pemba_checks_total{rounds="`); ok {
				node.Rounds[strings.TrimSuffix(label, `"}`)] = max(0, n-before.metrics[i][name])
			}
		}
		out.Nodes[nodes[i].Name] = node
	}
	return out
}
