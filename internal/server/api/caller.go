package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
)

// maxImportedTypes is how many types a stream is remembered to have imported. Past it, it needs a key for all.
const maxImportedTypes = 1 << 16

// caller is the secret that one call was sent with, and all that the call has asked for.
//
// A client can keep a call open for as long as it likes, and the key file can change meanwhile. So the secret is
// looked up again at each message, and before each change is proposed, and its key must then permit the whole call.
type caller struct {
	server         *Server
	header, method string
	// keyName is that of the key which the call began with.
	keyName string
	// notAfter is for inTime.
	notAfter []string

	mu sync.Mutex // guards the fields below
	// permitted is the last key that was found to meet every need.
	permitted *auth.Key
	needs     []need
	// imported holds the resource types of a stream of relationships.
	imported map[string]bool
}

// need refuses a key that does not permit some part of a call.
type need func(*auth.Key) error

type callerKey struct{}

// withCaller begins a call, whose header has been found to give the key.
func (s *Server) withCaller(ctx context.Context, key *auth.Key, header, method string, notAfter []string) (context.Context, *caller) {
	c := &caller{server: s, header: header, method: method, keyName: key.Name, notAfter: notAfter, permitted: key}
	return c.context(ctx), c
}

func (c *caller) context(ctx context.Context) context.Context {
	return change.WithAuthor(context.WithValue(ctx, callerKey{}, c), c)
}

func (c *caller) KeyName() string { return c.keyName }

// Until is zero if the call's limit cannot be read. Permitted then refuses it.
func (c *caller) Until() tuple.Time {
	until, _ := untilOf(c.notAfter)
	return until
}

// Permitted says whether the call may still make a change.
func (c *caller) Permitted() error { return cmp.Or(c.check(), c.server.inTime(c.notAfter)) }

func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

// key returns the caller's key as it is now, if that permits all that has been asked.
func (c *caller) key() (*auth.Key, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.keyLocked()
}

// lastKey returns the key as it was at the call's last message. The call must not have been refused.
func (c *caller) lastKey() *auth.Key {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.permitted
}

func (c *caller) keyLocked() (*auth.Key, error) {
	key, err := c.server.Keys.Authorize(c.header, c.method)
	if err != nil || key == c.permitted {
		return key, err
	}
	for _, met := range c.needs {
		if err := met(key); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.imported)) {
		if err := key.RequireType(name); err != nil {
			return nil, err
		}
	}
	c.permitted = key
	return key, nil
}

func (c *caller) check() error {
	_, err := c.key()
	return err
}

// mayHear returns the outcome of a call, or a refusal if its key no longer permits the call. One that makes changes is
// still told that it has made them, or may have.
func (c *caller) mayHear(outcome error) error {
	refusal := c.check()
	if refusal == nil {
		return outcome
	}
	if methods.Of(c.method).Effect == methods.OnlyReads {
		return refusal
	}
	if outcome != nil && slices.Contains(tellingCodes, statusOf(outcome).Code()) {
		return refusal
	}
	return outcome
}

// tellingCodes are those of the errors that can tell of the relationships or the schema.
var tellingCodes = []codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.AlreadyExists, codes.NotFound}

// require adds a need to the call, and returns the key that meets it.
func (c *caller) require(met need) (*auth.Key, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, err := c.keyLocked()
	if err != nil {
		return nil, err
	}
	c.needs = append(c.needs, met)
	if err := met(key); err != nil {
		c.permitted = nil
		return nil, err
	}
	return key, nil
}

// ask adds the call's only request to its needs.
func (c *caller) ask(request any) (*auth.Key, error) {
	return c.require(func(key *auth.Key) error { return permit(key, c.method, request) })
}

// askFurther judges one of a stream's requests. It keeps only the types of what the stream imports.
func (c *caller) askFurther(request any) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	key, err := c.keyLocked()
	if err != nil {
		return err
	}
	if batch, ok := request.(interface{ GetRelationships() []*v1.Relationship }); ok {
		if c.imported == nil {
			c.imported = map[string]bool{}
		}
		for _, relationship := range batch.GetRelationships() {
			name := resourceType(relationship)
			if len(c.imported) >= maxImportedTypes {
				name = ""
			}
			c.imported[name] = true
		}
	}
	return permit(key, c.method, request)
}

// keyedStream fails once its caller's key is withdrawn or no longer permits it.
type keyedStream struct {
	grpc.ServerStream
	ctx    context.Context
	caller *caller
	desc   grpc.StreamDesc
}

func (k *keyedStream) Context() context.Context { return k.ctx }

func (k *keyedStream) SendMsg(m any) error {
	if k.desc.ServerStreams { // Otherwise the call's only reply reports what is already done.
		if err := k.caller.check(); err != nil {
			return err
		}
	}
	return k.ServerStream.SendMsg(m)
}

// RecvMsg looks at the key after the wait.
func (k *keyedStream) RecvMsg(m any) error {
	err := k.ServerStream.RecvMsg(m)
	switch {
	case err != nil:
		return cmp.Or(k.caller.check(), err)
	case k.desc.ClientStreams:
		return k.caller.askFurther(m)
	}
	_, err = k.caller.ask(m)
	return err
}
