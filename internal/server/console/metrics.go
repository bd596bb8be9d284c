package console

import (
	"context"
	"net/http"
	"path"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/query/arena"
)

// Expiries returns when each of a node's certificates stops being valid, by what it is for.
type Expiries map[string]func() time.Time

// metrics returns the handler of /metrics. Everything is read when it is scraped.
func (c Config) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{c})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}) // One bad series must not hide the rest.
}

// collector is what Prometheus calls unchecked: it describes nothing in advance.
type collector struct{ Config }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	c.collectNode(out)
	c.collectLists(out)
	c.collectCalls(out)
	c.collectKeys(out)
	c.collectBudget(out)
	c.collectLog(out)
}

type samples chan<- prometheus.Metric

func (s samples) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("pemba_"+name, help, nil, labels), kind, value)
}

func (s samples) gauge(name, help string, value float64) {
	s.add(prometheus.GaugeValue, name, help, value, nil)
}

func (c collector) collectNode(out samples) {
	routes, head := c.Replica.Routes(), c.Replica.Head()
	out.add(prometheus.GaugeValue, "node_info", "The node's identity.", 1,
		prometheus.Labels{"name": routes.Self.Name, "region": routes.Self.Region, "version": c.Version})
	out.gauge("serving", "1 while the node can answer checks.", oneIf(c.Serving()))
	out.add(prometheus.CounterValue, "panics_total", "Times that a call hit a bug in Pemba.", float64(fault.Bugs()), nil)
	out.gauge("key_file_errors", "Bad lines in the key file and unusable issuers, plus one if it cannot be read.", float64(c.Keys.FileErrors().Count))
	if c.Decisions != nil {
		recorded, dropped := c.Decisions.Counts()
		out.add(prometheus.CounterValue, "decisions_recorded_total", "Decisions that the decision log has taken.", float64(recorded), nil)
		out.add(prometheus.CounterValue, "decisions_dropped_total", "Decisions that it had no room for, in memory or before they were shipped.", float64(dropped), nil)
		out.add(prometheus.CounterValue, "decisions_failed_uploads_total", "Failures to move one of its files to its bucket.", float64(c.Decisions.FailedUploads()), nil)
	}
	if age, known := c.Meter.BackupAge(); known {
		out.gauge("backup_age_seconds", "How far behind a continuous backup is, if it has not called another node since this one.", age.Seconds())
	}
	out.gauge("head_revision", "The newest revision that the node has applied.", float64(head.Revision))
	out.gauge("disk_revision", "The newest revision that the node has written to its disk.", float64(c.Replica.DiskRevision()))
	out.gauge("slots", "Slots that the node serves.", float64(routes.Served().Len()))
	if usage, err := c.Replica.Store().Usage(); err == nil {
		out.gauge("store_bytes", "Disk space that the node's data takes.", float64(usage.StoreBytes))
		out.gauge("disk_free_bytes", "Free space on the node's disk.", float64(usage.FreeBytes))
		out.gauge("disk_total_bytes", "Size of the node's disk.", float64(usage.TotalBytes))
	}
	if routes.Placement != nil {
		missing := routes.Placement.Slots(routes.Self.Name).Minus(routes.Served())
		out.gauge("slots_missing", "Slots that the node has yet to copy.", float64(missing.Len()))
		out.gauge("lag_seconds", "How far the node's newest record is behind its own clock.", time.Since(head.Time.UTC()).Seconds())
	}
	for use, expiry := range c.Expiries {
		out.add(prometheus.GaugeValue, "certificate_expiry_timestamp_seconds", "When a certificate in use stops being valid.",
			float64(expiry().Unix()), prometheus.Labels{"use": use})
	}
}

func (c collector) collectLists(out samples) {
	stats := c.Engine.Stats()
	out.gauge("warming", "1 while the node is reading its relationships into memory.", oneIf(stats.Warming))
	own := arena.Usage{Bytes: stats.Own.ResidentBytes, Weight: stats.Own.ResidentEntries}
	skeleton := arena.Usage{Bytes: stats.Skeleton.Bytes, Weight: stats.Skeleton.Relationships + stats.Skeleton.Memberships}
	for kind, usage := range map[string]arena.Usage{"owned": own, "copies": stats.Copies, "skeleton": skeleton} {
		labels := prometheus.Labels{"kind": kind}
		out.add(prometheus.GaugeValue, "resident_bytes", "Memory that lists take.", float64(usage.Bytes), labels)
		out.add(prometheus.GaugeValue, "resident_relationships", "Relationships in the lists in memory.", float64(usage.Weight), labels)
	}
	out.gauge("list_bytes", "Memory that the node's own lists would take if all were in it.", float64(stats.Own.ListBytes))
	out.gauge("delta_bytes", "Memory that edits take until they are merged.", float64(stats.Own.DeltaBytes))
	out.gauge("layers", "The most layers that one of the node's slots has.", float64(stats.Own.Depth))
	for source, n := range map[string]uint64{"disk": stats.Disk, "peer": stats.Remote, "second_peer": stats.Hedged} {
		out.add(prometheus.CounterValue, "fetches_total", "Lists that were not in memory, by where they were sought.",
			float64(n), prometheus.Labels{"source": source})
	}
	for how, n := range map[string]uint64{"asked": stats.Asked, "shared": stats.Shared, "cached": stats.Cached} {
		out.add(prometheus.CounterValue, "subproblems_total", "Subproblems of this node's checks, by how they were answered.",
			float64(n), prometheus.Labels{"how": how})
	}
	out.add(prometheus.CounterValue, "subproblems_solved_total", "Subproblems that the node has solved for its peers.", float64(stats.Solved), nil)
	out.add(prometheus.CounterValue, "subproblems_stale_total", "Results from peers that a write had overtaken.", float64(stats.Stale), nil)
	for outcome, n := range map[string]uint64{"answered": stats.Homes.Searched, "declined": stats.Homes.Declined} {
		out.add(prometheus.CounterValue, "home_searches_total", "Searches that the node was asked for as the home of a hierarchy.",
			float64(n), prometheus.Labels{"outcome": outcome})
	}
	out.gauge("halo_bytes", "Memory that the halo takes.", float64(stats.Halo.Bytes))
	out.gauge("halo_lists", "Lists in the halo.", float64(stats.Halo.Lists))
	out.gauge("halo_wanted_lists", "Lists that the halo has yet to read.", float64(stats.Halo.Wanted))
	out.gauge("halo_cut", "1 if the halo has left out lists for want of memory.", oneIf(stats.Halo.Cut))
	out.add(prometheus.CounterValue, "halo_read_lists_total", "Lists that the halo has read from their owners.", float64(stats.Halo.Read), nil)
	out.gauge("skeleton_subjects", "1 while the skeleton has every subject.", oneIf(stats.Skeleton.Subjects))
	out.gauge("skeleton_omitted_types", "Types that do not fit in the skeleton.", float64(stats.Skeleton.Omitted))
}

func (c collector) collectBudget(out samples) {
	usage := c.Budget.Usage()
	out.gauge("request_budget_bytes", "The node's memory for requests.", float64(usage.LimitBytes))
	for kind := range budget.Kinds {
		labels := prometheus.Labels{"kind": kind.String()}
		out.add(prometheus.GaugeValue, "request_bytes", "Memory that calls in progress are charged for.", float64(usage.HeldBytes[kind]), labels)
		out.add(prometheus.CounterValue, "request_refusals_total", "Times that memory for a request was refused.", float64(usage.Refusals[kind]), labels)
	}
}

func (c collector) collectCalls(out samples) {
	totals := c.Meter.Totals()
	for rounds, n := range totals.ByRounds {
		label := strconv.Itoa(rounds)
		if rounds == meter.ManyRounds {
			label += "+"
		}
		out.add(prometheus.CounterValue, "checks_total", "Checks answered, single or in bulk, by their network rounds.",
			float64(n), prometheus.Labels{"rounds": label})
	}
	for method, calls := range byLabel(totals.Methods) {
		if calls == (meter.Calls{}) {
			continue
		}
		for code, n := range calls.ByCode {
			if code := codes.Code(code); n > 0 || code == codes.Unavailable {
				out.add(prometheus.CounterValue, "calls_total", "Calls that have ended, by their gRPC code.",
					float64(n), prometheus.Labels{"method": method, "code": code.String()})
			}
		}
		count, buckets := uint64(0), map[float64]uint64{}
		for i, n := range calls.ByBucket {
			if count += n; i < len(meter.Bounds) {
				buckets[meter.Bounds[i].Seconds()] = count
			}
		}
		desc := prometheus.NewDesc("pemba_call_seconds", "How long calls took inside the node.", nil, prometheus.Labels{"method": method})
		out <- prometheus.MustNewConstHistogram(desc, count, calls.Took.Seconds(), buckets)
	}
}

// byLabel adds up the methods of different services that have the same name.
func byLabel(methods map[string]meter.Calls) map[string]meter.Calls {
	sums := map[string]meter.Calls{}
	for name, calls := range methods {
		sum := sums[path.Base(name)]
		for code, n := range calls.ByCode {
			sum.ByCode[code] += n
		}
		for bucket, n := range calls.ByBucket {
			sum.ByBucket[bucket] += n
		}
		sum.Took += calls.Took
		sums[path.Base(name)] = sum
	}
	return sums
}

func (c collector) collectKeys(out samples) {
	for key, usage := range c.Keys.Usage() {
		for kind, n := range usage.Requests {
			out.add(prometheus.CounterValue, "key_requests_total", "A key's calls, with each check or update counted as one.",
				float64(n), prometheus.Labels{"key": key, "kind": kind})
		}
		labels := prometheus.Labels{"key": key}
		out.add(prometheus.CounterValue, "key_refusals_total", "Calls that were over a key's quota.", float64(usage.Refusals), labels)
		out.add(prometheus.GaugeValue, "key_calls_in_progress", "A key's longer calls in progress.", float64(usage.InProgress), labels)
	}
}

// collectLog stands in for the voters, which have no port for HTTP.
func (c collector) collectLog(out samples) {
	log := c.Status.Log(context.Background())
	for _, v := range log.Members() {
		labels := prometheus.Labels{"voter": v.Name}
		out.add(prometheus.GaugeValue, "voter_up", "1 if the voter answers this node, and follows a leader.", oneIf(v.Works()), labels)
		if log.KnowsVotes() {
			out.add(prometheus.GaugeValue, "voter_has_vote", "1 unless the voter is joining or demoted.", oneIf(v.HasVote()), labels)
		}
		out.add(prometheus.GaugeValue, "voter_leader", "1 if the voter leads the log.", oneIf(v.Name == log.Leader), labels)
		if v.Reachable {
			out.add(prometheus.GaugeValue, "voter_records", "Records that the voter keeps.", float64(v.Revision-v.Trimmed), labels)
			out.add(prometheus.GaugeValue, "voter_short_of_space", "1 if the voter's disk lacks room for some writes.", oneIf(v.IsShortOfSpace()), labels)
		}
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
