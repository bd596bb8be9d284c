package api

import (
	"context"
	"log/slog"
	"path"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	tracecodes "go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// A node that is overloaded has many slow checks, and logging them all would add to its load.
const slowLinesPerSecond = 10

// Any other call may take slowCallFactor times as long as a check, since a write crosses regions.
const slowCallFactor = 10

// slowLog limits the lines about slow calls, and counts those that it leaves out.
type slowLog struct {
	lines   *rate.Limiter
	omitted atomic.Int64
}

func (l *slowLog) allow() bool {
	allowed := l.lines.Allow()
	if !allowed {
		l.omitted.Add(1)
	}
	return allowed
}

// headers returns the value of a request's header, or nothing.
type headers func(name string) string

func headersOf(ctx context.Context) headers {
	return func(name string) string {
		if values := metadata.ValueFromIncomingContext(ctx, name); len(values) > 0 {
			return values[0]
		}
		return ""
	}
}

// startSpan joins the caller's trace, if there is a tracer and the caller has sampled the call. Otherwise the span is nil.
func (s *Server) startSpan(ctx context.Context, header headers, method string, began time.Time) (context.Context, trace.Span) {
	const parent, state = "traceparent", "tracestate"
	if s.Tracer == nil || header(parent) == "" {
		return ctx, nil
	}
	ctx = propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{parent: header(parent), state: header(state)})
	if !trace.SpanContextFromContext(ctx).IsSampled() {
		return ctx, nil
	}
	return s.Tracer.Start(ctx, method[1:], trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began),
		trace.WithAttributes(attribute.String("rpc.system.name", "grpc"), attribute.String("rpc.method", method[1:])))
}

func endSpan(span trace.Span, code codes.Code) {
	if span == nil {
		return
	}
	span.SetAttributes(attribute.Int("rpc.grpc.status_code", int(code)))
	switch code {
	case codes.Unknown, codes.DeadlineExceeded, codes.Unimplemented, codes.Internal, codes.Unavailable, codes.DataLoss:
		span.SetStatus(tracecodes.Error, code.String())
	default: // The others are the caller's doing.
	}
	span.End()
}

// checked is a call's checks, once they have ended.
type checked struct {
	client string
	header headers
	took   time.Duration
	// first stands for a bulk call's count of checks.
	first tuple.Key
	count int
	// outcomes is empty if the call failed before any had begun.
	outcomes []check.Outcome
}

func (s *Server) isSlow(took time.Duration) bool { return took >= s.SlowCheck }

// report adds the checks to the context's span, and logs them if they were slow.
func (s *Server) report(ctx context.Context, c checked) {
	rounds, answer := 0, "failed"
	for i, o := range c.outcomes {
		if rounds = max(rounds, o.Rounds); i == 0 && o.Err == nil {
			answer = [...]string{check.No: "denied", check.Yes: "allowed", check.Conditional: "conditional"}[o.Answer]
		}
	}
	span := trace.SpanFromContext(ctx)
	if span.IsRecording() {
		span.SetAttributes(attribute.String("pemba.key", c.client), attribute.Int("pemba.checks", c.count), attribute.Int("pemba.rounds", rounds),
			attribute.String("pemba.permission", c.first.Resource.Type+"#"+c.first.Relation), attribute.String("pemba.answer", answer))
	}
	if s.isSlow(c.took) && s.slow.allow() {
		s.logSlow(ctx, c.header, "a slow check", "check", c.first.String(), "answer", answer, "checks", c.count, "took", c.took.String(), "rounds", rounds, "key", c.client)
	}
}

// reportCall logs any other call that was slow, unless it is meant to wait.
func (s *Server) reportCall(ctx context.Context, method string, code codes.Code, took time.Duration) {
	if !s.isSlow(took/slowCallFactor) || methods.Of(method).Has(methods.LogsChecks|methods.Waits) {
		return
	}
	if client, _ := s.Identify(authorizationOf(ctx)); s.slow.allow() {
		s.logSlow(ctx, headersOf(ctx), "a slow call", "method", path.Base(method), "code", code.String(), "took", took.String(), "key", client)
	}
}

func (s *Server) logSlow(ctx context.Context, header headers, message string, line ...any) {
	if id := header(front.RequestID); front.IsRequestID(id) {
		line = append(line, "request_id", id)
	}
	if span := trace.SpanFromContext(ctx); span.IsRecording() {
		line = append(line, "trace_id", span.SpanContext().TraceID().String())
	}
	if omitted := s.slow.omitted.Swap(0); omitted > 0 {
		line = append(line, "omitted_before", omitted)
	}
	s.Logger.Log(ctx, slog.LevelWarn, message, line...)
}

func keyOf(resource tuple.Object, permission string, subject tuple.Subject) tuple.Key {
	return tuple.Key{Resource: resource, Relation: permission, Subject: subject}
}
