package cli

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/contrib/exporters/autoexport"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// startTracing returns a tracer if OpenTelemetry's usual variables ask for traces, and otherwise nil. They may be meant for
// every program on the machine, so a mistake in them does not keep the node from starting.
func startTracing(ctx context.Context, name string, log *slog.Logger) (_ trace.Tracer, stop func()) {
	asked := cmp.Or(os.Getenv("OTEL_TRACES_EXPORTER"), os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT")) != ""
	if !asked || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return nil, func() {}
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("cannot send traces", "error", err) }))
	exporter, err := autoexport.NewSpanExporter(ctx)
	if err != nil {
		log.Warn("sending no traces", "error", err)
	}
	if err != nil || autoexport.IsNoneSpanExporter(exporter) {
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
