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

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// A node that is overloaded has many slow checks, and logging them all would add to its load.
const slowLinesPerSecond = 10

// Any other call may take slowCallFactor times as long as a check, since a write crosses regions.
const slowCallFactor = 10

// observer traces calls, logs the slow ones, and records decisions if there is a log of them.
type observer struct {
	Tracer    trace.Tracer
	Logger    *slog.Logger
	SlowCheck time.Duration
	Decisions *decisions.Log
	slow      slowLog
}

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

// startSpan joins the caller's trace, if there is a tracer and the caller has sampled the call. Otherwise the span is nil.
func (s *observer) startSpan(ctx context.Context, h headers, method string, began time.Time) (context.Context, trace.Span) {
	const parent, state = "traceparent", "tracestate"
	if s.Tracer == nil || h.Header(parent) == "" {
		return ctx, nil
	}
	ctx = propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{parent: h.Header(parent), state: h.Header(state)})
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
	client  string
	headers headers
	took    time.Duration
	// first stands for a bulk call's count of checks.
	first tuple.Key
	count int
	// outcomes is empty if the call failed before any had begun.
	outcomes []check.Outcome
}

func (s *observer) isSlow(took time.Duration) bool { return took >= s.SlowCheck }

// report adds the checks to the context's span, and logs them if they were slow.
func (s *observer) report(ctx context.Context, c checked) {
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
		s.logSlow(ctx, c.headers, "a slow check", "check", c.first.String(), "answer", answer, "checks", c.count, "took", c.took.String(), "rounds", rounds, "key", c.client)
	}
}

// reportEnd ends a call's span, and logs the call if it was slow and is not meant to wait. A fast path gets its span only now.
func (c *call) reportEnd(code codes.Code, took time.Duration) {
	ctx, span := c.ctx, c.span
	if ctx == nil {
		ctx, span = c.startSpan(context.Background(), c.headers, c.name, c.began)
	}
	if len(c.outcomes) > 0 && (span != nil || c.isSlow(took)) {
		first := &c.checks.Items[0]
		c.report(ctx, checked{c.keyName, c.headers, took, keyOf(first.Resource, first.Permission, first.Subject), len(c.outcomes), c.outcomes})
	}
	if c.isSlow(took/slowCallFactor) && !c.Has(methods.LogsChecks|methods.Waits) && c.slow.allow() {
		c.logSlow(ctx, c.headers, "a slow call", "method", path.Base(c.name), "code", code.String(), "took", took.String(), "key", c.keyName)
	}
	endSpan(span, code)
}

func (s *observer) logSlow(ctx context.Context, h headers, message string, line ...any) {
	if id := h.Header(front.RequestID); front.IsRequestID(id) {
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
