package proxy

import (
	"net/http"
	"path"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/meter"
)

// counts holds what the proxy counts for itself.
type counts struct {
	calls *prometheus.CounterVec
	// answered is the count of gathered checks with the code OK, which is looked up once.
	answered     prometheus.Counter
	checkSeconds prometheus.Histogram
}

func newCounts() counts {
	var bounds []float64
	for _, bound := range meter.Bounds {
		bounds = append(bounds, bound.Seconds())
	}
	c := counts{
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "pemba_proxy_calls_total", Help: "Calls that have ended, by their gRPC code.",
		}, []string{"method", "code"}),
		checkSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "pemba_proxy_check_seconds", Help: "How long gathered checks took, from the proxy to the node and back.", Buckets: bounds,
		}),
	}
	c.answered = c.of(checkMethod, codes.OK)
	return c
}

const checkMethod = v1.PermissionsService_CheckPermission_FullMethodName

func (c *counts) of(method string, code codes.Code) prometheus.Counter {
	return c.calls.WithLabelValues(path.Base(method), code.String())
}

func (c *counts) called(method string, code codes.Code) { c.of(method, code).Inc() }

func (c *counts) refused(method string, code codes.Code, calls int) {
	c.of(method, code).Add(float64(calls))
}

func (c *counts) checked(code codes.Code, took time.Duration) {
	c.checkSeconds.Observe(took.Seconds())
	if code == codes.OK {
		c.answered.Inc()
	} else {
		c.called(checkMethod, code)
	}
}

// metrics returns the handler of /metrics, which shows only counts, and needs no key.
func (p *Proxy) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), p.counts.calls, p.counts.checkSeconds)
	counter := func(name, help string, count *atomic.Uint64) {
		opts := prometheus.CounterOpts{Name: "pemba_proxy_" + name, Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(opts, func() float64 { return float64(count.Load()) }))
	}
	gauge := func(name, help string, value func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pemba_proxy_" + name, Help: help}, value))
	}
	routed := &p.group.Counts
	counter("sent_checks_total", "Checks sent to nodes in shared messages.", &routed.Checks)
	counter("sent_messages_total", "Messages that carried them.", &routed.Messages)
	counter("sent_bytes_total", "Size of those messages.", &routed.Bytes)
	counter("resent_checks_total", "Checks that left a node which refused them or went down.", &routed.Resent)
	counter("hedged_checks_total", "Late checks that were sent to a second node too.", &routed.Hedged)
	counter("trips_total", "Messages that nodes have acknowledged.", &routed.Trips)
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "pemba_proxy_trip_seconds_total", Help: "How long those took, on the network and in the nodes."},
		func() float64 { return float64(routed.TripNanos.Load()) / float64(time.Second) },
	))
	gauge("keys", "Keys that have streams to the nodes.", func() float64 { return float64(p.keys.count()) })
	gauge("knows_owners", "1 if the proxy can work out every resource's owner.", func() float64 {
		if p.routing != nil && p.routing.KnowsOwners() {
			return 1
		}
		return 0
	})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
