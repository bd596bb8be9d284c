package cli

import (
	"encoding/pem"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestTracingFollowsOpenTelemetrysVariables(t *testing.T) {
	secure, certificate := httptest.NewTLSServer(nil), filepath.Join(t.TempDir(), "ca.crt")
	defer secure.Close()
	must.Do(os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	for setting, traces := range map[string]bool{
		"OTEL_SDK_DISABLED=false": true, "OTEL_TRACES_EXPORTER=console,otlp": true, "OTEL_EXPORTER_OTLP_CERTIFICATE=" + certificate: true,
		"OTEL_SDK_DISABLED=True": false, "OTEL_TRACES_EXPORTER=none": false,
	} {
		name, value, _ := strings.Cut(setting, "=")
		t.Run(name, func(t *testing.T) {
			sent := make(chan struct{}, 8)
			collector := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { sent <- struct{}{} }))
			defer collector.Close()
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
			t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "1")
			t.Setenv(name, value)
			tracer, stop := startTracing(t.Context(), "node", slog.New(slog.DiscardHandler))
			defer stop()
			if (tracer != nil) != traces {
				t.Fatalf("with %s, the tracer is %v", setting, tracer)
			}
			if traces {
				_, span := tracer.Start(t.Context(), "call")
				span.End()
				select {
				case <-sent:
				case <-time.After(time.Minute):
					t.Errorf("with %s, no span was sent", setting)
				}
			}
		})
	}
}
