package teststores

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const (
	keyName         = "test"
	readWriteSecret = "read-write"
	readOnlySecret  = "read-only"
	keyFile         = keyName + " read-write,assume " + readWriteSecret + "\n" + keyName + " read-only,assume " + readOnlySecret + "\n"

	// cacheBytes is the most that one store's caches take.
	cacheBytes = 256 << 20
	// A write of the seed keeps within the API's limits.
	updatesPerWrite, bytesPerWrite = 1000, 4 << 20
	// startTimeout is for a machine that starts hundreds of stores at once.
	startTimeout = time.Minute
)

// store is one token's data.
type store struct {
	// Stores.mu guards these. The store is awake if it has had a call since its node was last stopped.
	calls    int
	lastCall time.Time
	awake    bool

	// mu is held while the node starts or stops. The fields below do not change while the store has a call.
	mu sync.Mutex
	// disk is nil until the store has been seeded, and node is nil while it is stopped.
	disk     vfs.FS
	node     *node.Node
	handlers handlers
}

// start returns once the store's node can answer.
func (st *store) start(c Config) error {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.node != nil {
		return nil
	}
	disk, network := st.disk, mesh.NewMemory().Host("")
	if disk == nil {
		disk = vfs.NewMem()
	}
	listener, err := network.Listen(c.Address)
	if err != nil {
		return err
	}
	n, err := node.StartSingle(node.Config{
		Host:     node.Host{FS: disk, Dir: "data", Logger: c.Logger, VoterBytes: int(config.LeastMemory)},
		Listener: listener, Keys: auth.FixedKeyring(keyFile), MemoryBytes: cacheBytes, Version: c.Version,
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for ; !n.API.Serving() && err == nil; time.Sleep(time.Millisecond) {
		err = errors.Join(ctx.Err(), n.Err())
	}
	if err == nil && st.disk == nil {
		err = seed(ctx, c, network)
	}
	if err == nil { // A write is acknowledged before the node has applied it, and a test's first check has no token.
		_, err = n.Replica.Sync(ctx)
	}
	if err != nil {
		return errors.Join(err, n.Close())
	}
	st.disk, st.node, st.handlers = disk, n, handlers{}
	n.API.Register(st.handlers)
	return nil
}

func (st *store) stop() {
	if st.node != nil {
		_ = st.node.Close() // A disk in memory does not fail.
		st.node, st.handlers = nil, nil
	}
}

// seed writes as a client would, so the node refuses whatever it would refuse in production.
func seed(ctx context.Context, c Config, network mesh.Network) error {
	conn, err := grpc.NewClient("passthrough:///store", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithPerRPCCredentials(wire.Bearer(readWriteSecret)),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return network.Dial(ctx, c.Address) }))
	if err != nil {
		return err
	}
	defer conn.Close()
	if c.Schema != "" {
		if _, err := v1.NewSchemaServiceClient(conn).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: c.Schema}); err != nil {
			return fmt.Errorf("load the schema: %w", err)
		}
	}
	for rest := c.Relationships; len(rest) > 0; {
		count := 0
		for sizeBytes := 0; count < min(len(rest), updatesPerWrite) && sizeBytes < bytesPerWrite; count++ {
			sizeBytes += proto.Size(rest[count])
		}
		if _, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: rest[:count]}); err != nil {
			return fmt.Errorf("load the relationships: %w", err)
		}
		rest = rest[count:]
	}
	return nil
}

// handlers holds a node's handlers, by the full names of their methods. It is a grpc.ServiceRegistrar.
type handlers map[string]func(grpc.ServerStream) error

func (h handlers) RegisterService(desc *grpc.ServiceDesc, service any) {
	for _, m := range desc.Streams {
		h["/"+desc.ServiceName+"/"+m.StreamName] = func(stream grpc.ServerStream) error { return m.Handler(service, stream) }
	}
	for _, m := range desc.Methods {
		h["/"+desc.ServiceName+"/"+m.MethodName] = func(stream grpc.ServerStream) error {
			response, err := m.Handler(service, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
	}
}

func (h handlers) serve(stream grpc.ServerStream) error {
	name, _ := grpc.Method(stream.Context())
	if h[name] == nil {
		return status.Errorf(codes.Unimplemented, "unknown method %.200s", name)
	}
	return h[name](stream)
}
