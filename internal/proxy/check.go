package proxy

import (
	"context"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/sized"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/front"
)

// gatheredCheck is a CheckPermission that travels on the check stream. It has no goroutine, and is reused.
type gatheredCheck struct {
	proxy *Proxy
	call  *front.Call
	key   *key
	// message holds the bytes of the request's strings.
	message sized.Text
	request wire.Checks
	// deadline is the caller's own.
	deadline    time.Time
	hasDeadline bool
	reply       []byte
}

// gather starts a check, or returns false for one that the stream cannot express.
func (p *Proxy) gather(call *front.Call, message string) bool {
	if len(message) > router.MaxCheckBytes || !call.HasOnlyHeaders(isInert) {
		return false
	}
	g := p.idleChecks.Get(len(message))
	if g.proxy = p; !g.request.Scan(g.message.Hold(message), false, 1) {
		g.recycle()
		return false
	}
	item := &g.request.Items[0]
	g.call = call
	check := router.Check{Receiver: g, Expires: call.ReadAt().Add(router.CheckTimeout), Query: checkstream.Query{
		Key: tuple.Key{Resource: item.Resource, Relation: item.Permission, Subject: item.Subject}, Token: g.request.Token, Context: item.Context,
	}}
	if g.deadline, g.hasDeadline = call.Deadline(); g.hasDeadline {
		check.Expires = g.deadline
	}
	var err error
	if g.key, err = p.keys.acquire(call.Authorization()); err != nil {
		g.end(err)
	} else {
		g.key.Start(&check, call.Batch().(*router.Batch))
	}
	return true
}

// isInert reports whether a node is known to make nothing of a check's header, so that it can be left behind.
func isInert(name, value string) bool {
	switch name {
	case "accept-encoding", "baggage", "tracestate", "grpc-previous-rpc-attempts":
		return true
	case "traceparent": // One that ends in an odd digit is sampled, and asks for a span.
		return value == "" || !strings.ContainsAny(value[len(value)-1:], "13579bdf")
	default:
		return false
	}
}

// Cancelled implements router.Cancellable.
func (g *gatheredCheck) Cancelled(context.Context) bool { return g.call.Cancelled() }

// Checked ends the call.
func (g *gatheredCheck) Checked(answer *checkstream.Reply, err error) {
	g.key.release()
	switch {
	case err == nil:
		g.reply = appendResponse(g.reply[:0], answer)
	case g.hasDeadline && time.Now().After(g.deadline):
		err = status.FromContextError(context.DeadlineExceeded).Err()
	}
	g.end(err)
}

func (g *gatheredCheck) end(err error) {
	p, call := g.proxy, g.call
	p.counts.checked(status.Code(err), time.Since(call.ReadAt()))
	if err != nil {
		call.Fail(status.Convert(err))
	} else {
		call.Reply(g.reply)
	}
	g.recycle()
}

func (g *gatheredCheck) recycle() {
	g.message.Release()
	g.proxy.idleChecks.Put(g, g.message.Len())
}

var permissionships = [...]v1.CheckPermissionResponse_Permissionship{
	checkstream.Denied:      v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION,
	checkstream.Allowed:     v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION,
	checkstream.Conditional: v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION,
}

// appendResponse appends a CheckPermissionResponse.
func appendResponse(b []byte, r *checkstream.Reply) []byte {
	const checkedAt, permissionship, partialCaveatInfo = 1, 2, 3
	b = appendTexts(b, checkedAt, r.Token)
	b = append(protowire.AppendTag(b, permissionship, protowire.VarintType), byte(permissionships[r.Outcome]))
	if r.Outcome == checkstream.Conditional {
		b = appendTexts(b, partialCaveatInfo, r.Missing...)
	}
	return b
}

// appendTexts appends a field whose message has nothing but strings in its first field.
func appendTexts(b []byte, number protowire.Number, texts ...string) []byte {
	size := 0
	for _, text := range texts {
		size += protowire.SizeTag(1) + protowire.SizeBytes(len(text))
	}
	b = protowire.AppendVarint(protowire.AppendTag(b, number, protowire.BytesType), uint64(size))
	for _, text := range texts {
		b = protowire.AppendString(protowire.AppendTag(b, 1, protowire.BytesType), text)
	}
	return b
}
