package driver

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/lean"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// leanCodec writes check requests and reads their replies without building messages.
type leanCodec struct {
	endpoint
	// contexts holds each of the workload's caveat contexts, marshalled.
	contexts [][]byte
	outcomes []outcome
}

func dialLean(ctx context.Context, e endpoint, capacity int) (channel, error) {
	codec := &leanCodec{endpoint: e}
	for _, arguments := range e.contexts {
		encoded, err := proto.Marshal(arguments)
		if err != nil {
			return nil, err
		}
		codec.contexts = append(codec.contexts, encoded)
	}
	method := v1.PermissionsService_CheckPermission_FullMethodName
	if e.Bulk > 0 {
		method = v1.PermissionsService_CheckBulkPermissions_FullMethodName
	}
	config := lean.Config[call]{
		Addr: e.node.Addr, Method: method, Key: e.target.Key, Capacity: capacity,
		MaxSilence: e.maxSilence(), Now: e.now, Encode: codec.encode, Done: codec.done,
	}
	conn, err := lean.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// open begins a length-delimited field, and returns where its content starts, for shut.
func open(dst []byte, field protowire.Number) ([]byte, int) {
	return append(dst, byte(protowire.EncodeTag(field, protowire.BytesType)), 0), len(dst) + 2
}

func shut(dst []byte, start int) []byte {
	if len(dst)-start < 0x80 {
		dst[start-1] = byte(len(dst) - start)
		return dst
	}
	var length [binary.MaxVarintLen32]byte
	return slices.Replace(dst, start-1, start, protowire.AppendVarint(length[:0], uint64(len(dst)-start))...)
}

func appendText[T string | []byte](dst []byte, field protowire.Number, text T) []byte {
	dst, start := open(dst, field)
	return shut(append(dst, text...), start)
}

func (l *leanCodec) encode(dst []byte, c *call) []byte {
	const minimizeLatency, atLeastAsFresh, fullyConsistent = 1, 2, 4
	dst, consistency := open(dst, 1)
	switch {
	case c.hasToken():
		var token int
		dst, token = open(dst, atLeastAsFresh)
		dst = shut(appendText(dst, 1, c.token.Token), token)
	case c.class == history.FullyConsistent:
		dst = append(protowire.AppendTag(dst, fullyConsistent, protowire.VarintType), 1)
	default:
		dst = append(protowire.AppendTag(dst, minimizeLatency, protowire.VarintType), 1)
	}
	dst = shut(dst, consistency)
	if l.Bulk == 0 {
		return l.appendQuery(dst, 2, l.query(c, 0))
	}
	for i := range l.Bulk {
		var item int
		dst, item = open(dst, 2)
		dst = shut(l.appendQuery(dst, 1, l.query(c, i)), item)
	}
	return dst
}

// appendQuery appends resource, permission, subject and context, which both kinds of request number consecutively.
func (l *leanCodec) appendQuery(dst []byte, first protowire.Number, q workload.Query) []byte {
	dst = appendObject(dst, first, l.traffic.World, q.Resource)
	dst = appendText(dst, first+1, l.traffic.Permission(q))
	dst, subject := open(dst, first+2)
	dst = shut(appendObject(dst, 1, l.traffic.World, q.Subject), subject)
	if arguments := l.contexts[q.Context]; len(arguments) > 0 {
		dst = appendText(dst, first+3, arguments)
	}
	return dst
}

func appendObject(dst []byte, field protowire.Number, w *workload.World, o workload.Object) []byte {
	dst, object := open(dst, field)
	dst, id := open(appendText(dst, 1, w.Type(o)), 2)
	return shut(shut(w.AppendID(dst, o), id), object)
}

func (l *leanCodec) done(c *call, reply []byte, code codes.Code) {
	if code != codes.OK {
		l.failed(c, code, l.items)
		return
	}
	var revision tuple.Revision
	l.outcomes = l.outcomes[:0]
	for field, value := range fields(reply) {
		switch {
		case field == 1:
			revision = target.RevisionOf(find(value.bytes, 1).bytes)
		case field == 2 && l.Bulk == 0:
			l.outcomes = append(l.outcomes, outcome{answer: history.Answer(value.number)})
		case field == 2:
			l.outcomes = append(l.outcomes, pairOutcome(value.bytes))
		}
	}
	if len(l.outcomes) != l.items {
		l.failed(c, codes.Internal, l.items)
		return
	}
	l.replied(c, revision, l.outcomes)
}

func pairOutcome(pair []byte) outcome {
	const item, failure = 2, 3
	for field, value := range fields(pair) {
		if field == item {
			return outcome{answer: history.Answer(find(value.bytes, 1).number)}
		}
		if field == failure {
			return outcome{code: max(codes.Canceled, codes.Code(find(value.bytes, 1).number))}
		}
	}
	return outcome{code: codes.Internal}
}

// value is a protobuf field's content.
type value struct {
	number uint64
	bytes  []byte
}

// fields yields a message's fields, up to any that is malformed.
func fields(message []byte) iter.Seq2[protowire.Number, value] {
	return func(yield func(protowire.Number, value) bool) {
		for len(message) > 0 {
			field, v, n := consume(message)
			if n < 0 || !yield(field, v) {
				return
			}
			message = message[n:]
		}
	}
}

func consume(message []byte) (field protowire.Number, v value, n int) {
	field, kind, tag := protowire.ConsumeTag(message)
	switch {
	case tag < 0:
		n = tag
	case kind == protowire.VarintType:
		v.number, n = protowire.ConsumeVarint(message[tag:])
	case kind == protowire.BytesType:
		v.bytes, n = protowire.ConsumeBytes(message[tag:])
	default:
		n = protowire.ConsumeFieldValue(field, kind, message[tag:])
	}
	if n < 0 {
		return 0, v, n
	}
	return field, v, tag + n
}

func find(message []byte, want protowire.Number) value {
	for field, v := range fields(message) {
		if field == want {
			return v
		}
	}
	return value{}
}
