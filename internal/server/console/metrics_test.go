package console

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/platform/meter"
)

type onlyCalls struct{ collector }

func (c onlyCalls) Collect(out chan<- prometheus.Metric) { c.collectCalls(out) }

func TestMethodsOfTwoServicesMayHaveOneName(t *testing.T) {
	calls, registry := new(meter.Meter), prometheus.NewRegistry()
	calls.Method("/grpc.health.v1.Health/Watch").Observe(codes.Unavailable, time.Second)
	calls.Method("/authzed.api.v1.WatchService/Watch").Observe(codes.Unavailable, time.Second)
	registry.MustRegister(onlyCalls{collector{Config{Meter: calls}}})
	families, err := registry.Gather()
	if err != nil || families[0].GetMetric()[0].GetHistogram().GetSampleCount() != 2 || families[1].GetMetric()[0].GetCounter().GetValue() != 2 {
		t.Errorf("got %v, %v", families, err)
	}
}
