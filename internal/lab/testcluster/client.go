package testcluster

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"net"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Client calls one node's API. Its Must methods fail the test on any error.
type Client struct {
	v1.PermissionsServiceClient
	v1.SchemaServiceClient
	v1.WatchServiceClient
	Conn *grpc.ClientConn

	t testing.TB
}

// Client returns a new client of the node, which holds Key and outlives the node's restarts.
func (p *Process) Client() *Client {
	return Connect(p.cluster.t, p.API, Key, grpc.WithContextDialer(p.Dial))
}

// Dial connects to the node's port for clients. It ignores the address, so as to fit gRPC's dialer.
func (p *Process) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return p.cluster.dial(ctx, p.API)
}

func (c *Cluster) dial(ctx context.Context, address string) (net.Conn, error) {
	if c.options.Loopback {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return c.Network.Host(ClientHost).Dial(ctx, address)
}

// Connect returns a plaintext client of any server, which is closed when the test ends. An empty key sends none.
func Connect(t testing.TB, address, key string, options ...grpc.DialOption) *Client {
	t.Helper()
	const redial = 20 * time.Millisecond
	options = append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: redial, MaxDelay: redial, Multiplier: 1}, MinConnectTimeout: patience,
		}),
	}, options...)
	if key != "" {
		options = append(options, grpc.WithPerRPCCredentials(wire.Bearer(key)))
	}
	conn, err := grpc.NewClient("passthrough:///"+address, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &Client{v1.NewPermissionsServiceClient(conn), v1.NewSchemaServiceClient(conn), v1.NewWatchServiceClient(conn), conn, t}
}

// MustWriteSchema writes a schema.
func (c *Client) MustWriteSchema(text string) *v1.ZedToken {
	c.t.Helper()
	reply, err := c.WriteSchema(c.t.Context(), &v1.WriteSchemaRequest{Schema: text}, grpc.WaitForReady(true))
	if err != nil {
		c.t.Fatalf("write the schema: %v\n%s", err, text)
	}
	return reply.WrittenAt
}

// MustStoreSchema goes round the API to write any schema that a cluster may hold, such as a random one with dead arrows.
func (p *Process) MustStoreSchema(text string) *v1.ZedToken {
	t, r := p.cluster.t, p.Node.Replica
	t.Helper()
	revision, err := write.New(r, p.Node.Feed).Schema(t.Context(), text, write.IdempotencyKey{})
	if err != nil {
		t.Fatalf("write the schema: %v\n%s", err, text)
	}
	return &v1.ZedToken{Token: r.Head().Lineage.Encode(r.Cluster(), p.Node.Feed.Terms().Stamp(revision))}
}

// Write makes one write of TOUCHes and DELETEs.
func (c *Client) Write(ctx context.Context, updates []tuple.Update, options ...grpc.CallOption) (*v1.ZedToken, error) {
	converted, err := wire.Updates(updates)
	if err != nil {
		return nil, err
	}
	reply, err := c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: converted}, options...)
	return reply.GetWrittenAt(), err
}

// MustWrite is Write.
func (c *Client) MustWrite(updates []tuple.Update) *v1.ZedToken {
	c.t.Helper()
	token, err := c.Write(c.t.Context(), updates, grpc.WaitForReady(true))
	if err != nil {
		c.t.Fatalf("write %d updates: %v", len(updates), err)
	}
	return token
}

// Touch returns updates that set relationships, given in their text form.
func Touch(relationships ...string) []tuple.Update {
	updates := make([]tuple.Update, len(relationships))
	for i, text := range relationships {
		updates[i].Tuple = tuple.MustParse(text)
	}
	return updates
}

// Delete returns updates that remove relationships, given in their text form.
func Delete(relationships ...string) []tuple.Update {
	updates := Touch(relationships...)
	for i := range updates {
		updates[i].Delete = true
	}
	return updates
}

// Check makes one check, and returns its result in the reference evaluator's terms and its snapshot.
func (c *Client) Check(
	ctx context.Context, at *v1.Consistency, q reference.Query, options ...grpc.CallOption,
) (reference.Result, *v1.ZedToken, error) {
	arguments, err := structpb.NewStruct(q.Context)
	if err != nil {
		return reference.Result{}, nil, err
	}
	reply, err := c.CheckPermission(ctx, &v1.CheckPermissionRequest{
		Consistency: at, Resource: wire.Object(q.Resource), Permission: q.Permission, Subject: wire.Subject(q.Subject), Context: arguments,
	}, options...)
	return ResultOf(reply), reply.GetCheckedAt(), err
}

// MustAllow reports whether a check, written as a relationship, is answered with yes.
func (c *Client) MustAllow(at *v1.Consistency, text string) bool {
	c.t.Helper()
	t := tuple.MustParse(text)
	q := reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
	result, _, err := c.Check(c.t.Context(), at, q, grpc.WaitForReady(true))
	if err != nil {
		c.t.Fatalf("check %s: %v", text, err)
	}
	return result.Answer == reference.Yes
}

// ResultOf converts the reply to a check, or to one item of a bulk check.
func ResultOf(reply interface {
	GetPermissionship() v1.CheckPermissionResponse_Permissionship
	GetPartialCaveatInfo() *v1.PartialCaveatInfo
},
) reference.Result {
	switch reply.GetPermissionship() {
	case v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION:
		return reference.Result{Answer: reference.Yes}
	case v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION:
		return reference.Result{Answer: reference.Conditional, Missing: reply.GetPartialCaveatInfo().GetMissingRequiredContext()}
	default:
		return reference.Result{Answer: reference.No}
	}
}

// Revision reads a token as an outside tool would. It panics on what is not a token.
func Revision(token *v1.ZedToken) tuple.Revision {
	raw, _ := base64.RawURLEncoding.DecodeString(token.GetToken())
	return tuple.Revision(binary.BigEndian.Uint64(raw[1:9]))
}
