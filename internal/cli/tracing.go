package cli

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// startTracing returns a tracer if OpenTelemetry's usual variables name a collector, and otherwise nil.
func startTracing(ctx context.Context, name string, log *slog.Logger) (_ trace.Tracer, stop func()) {
	setting := func(suffix string) string {
		return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+suffix), os.Getenv("OTEL_EXPORTER_OTLP_"+suffix))
	}
	exporters := cmp.Or(strings.ToLower(os.Getenv("OTEL_TRACES_EXPORTER")), "otlp")
	if setting("ENDPOINT") == "" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || !strings.Contains(exporters, "otlp") {
		return nil, func() {}
	}
	// The variables may be meant for every program on the machine, so nothing in them may keep the node from starting.
	if protocol := setting("PROTOCOL"); protocol != "" && protocol != "http/protobuf" {
		log.Warn("sending no traces: the only protocol is http/protobuf", "protocol", protocol)
		return nil, func() {}
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("cannot send traces", "error", err) }))
	var options []otlptracehttp.Option
	if strings.HasPrefix(setting("ENDPOINT"), "http://") {
		options = append(options, otlptracehttp.WithTLSClientConfig(nil)) // The exporter refuses a certificate that it would not use.
	}
	exporter, err := otlptracehttp.New(ctx, options...)
	if err != nil {
		log.Warn("sending no traces", "error", err)
		return nil, func() {}
	}
	// The provider puts the environment's attributes beneath these, so they are merged again on top.
	self, _ := resource.Merge(resource.NewSchemaless( // Only two schemas can conflict.
		attribute.String("service.name", "pemba"), attribute.String("service.version", version), attribute.String("service.instance.id", name),
	), resource.Environment())
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(self))
	return provider.Tracer("pemba"), func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = provider.Shutdown(ctx) // The last spans are not worth a longer wait.
	}
}
