package cli

import (
	"encoding/pem"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTracingFollowsOpenTelemetrysVariables(t *testing.T) {
	collector := httptest.NewTLSServer(nil)
	defer collector.Close()
	certificate := filepath.Join(t.TempDir(), "ca.crt")
	if err := os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: collector.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for setting, traces := range map[string]bool{
		"OTEL_SDK_DISABLED=false": true, "OTEL_EXPORTER_OTLP_PROTOCOL=grpc": true, "OTEL_SDK_DISABLED=True": false, "OTEL_TRACES_EXPORTER=none": false,
		"OTEL_EXPORTER_OTLP_ENDPOINT=": false, "OTEL_EXPORTER_OTLP_CERTIFICATE=" + certificate: false,
	} {
		name, value, _ := strings.Cut(setting, "=")
		t.Run(name, func(t *testing.T) {
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+collector.Listener.Addr().String())
			t.Setenv(name, value)
			tracer, stop := startTracing(t.Context(), "node", slog.New(slog.DiscardHandler))
			defer stop()
			if (tracer != nil) != traces {
				t.Errorf("with %s, the tracer is %v", setting, tracer)
			}
		})
	}
}
