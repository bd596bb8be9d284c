package api_test

import (
	"io"
	"math"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

const anyValues = "caveat holds(v any) { v != 0 }\ndefinition user {}\ndefinition doc {\n relation viewer: user | user with holds\n}"

// othersLevels is how deep protobuf's libraries for Python, Java and C++ decode.
const othersLevels = 100

func holding(value *structpb.Value) *structpb.Struct {
	return &structpb.Struct{Fields: map[string]*structpb.Value{"v": value}}
}

func nested(objects int) *structpb.Struct {
	if objects == 1 {
		return holding(structpb.NewNumberValue(1))
	}
	return holding(structpb.NewStructValue(nested(objects - 1)))
}

func writeOf(context, metadata *structpb.Struct) *v1.WriteRelationshipsRequest {
	u := update(touch, anaViews+"[holds]")
	u.Relationship.OptionalCaveat.Context = context
	return &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{u}, OptionalTransactionMetadata: metadata}
}

func wantDecodable(t *testing.T, message *v1.WatchResponse) {
	t.Helper()
	if err := (proto.UnmarshalOptions{RecursionLimit: othersLevels}).Unmarshal(must.Get(proto.Marshal(message)), new(v1.WatchResponse)); err != nil {
		t.Error("other libraries could not read the message:", err)
	}
}

func TestOnlyNestingThatEveryReaderDecodesIsStored(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		start := c.MustWriteSchema(anyValues)
		for _, req := range []*v1.WriteRelationshipsRequest{writeOf(nested(31), nil), writeOf(nil, nested(31))} {
			_, err := c.WriteRelationships(t.Context(), req)
			wantError(t, err, codes.InvalidArgument, "", "nested deeper than the maximum of 30")
		}
		_, err := importAll(t, c, textOf(writeOf(nested(31), nil).Updates[0].Relationship))
		wantError(t, err, codes.InvalidArgument, "", "nested deeper than the maximum of 30")

		must.Get(c.WriteRelationships(t.Context(), writeOf(nested(30), nested(30))))
		message := must.Get(must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: start})).Recv())
		wantDecodable(t, message)
		if !proto.Equal(message.OptionalTransactionMetadata, nested(30)) {
			t.Error("metadata at the limit was changed")
		}
	})
}

func TestReadersPassDeepMetadataThatIsStored(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		start, node := c.MustWriteSchema(anyValues), cluster.Nodes[0].Node
		metadata := []byte(must.Get(tuple.EncodeContext(nested(4000))))
		must.Get(write.New(node.Replica, node.Feed).Write(t.Context(), write.Request{Updates: testcluster.Touch(anaViews), Metadata: metadata}))

		message, err := must.Get(c.Watch(t.Context(), &v1.WatchRequest{OptionalStartCursor: start})).Recv()
		if err != nil || len(message.Updates) != 1 {
			t.Fatalf("the watch gave %d updates and %v", len(message.GetUpdates()), err)
		}
		wantDecodable(t, message)
		audit := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, trail.ListMethod))
		_ = audit.SendMsg(must.Get(loading.Encode(trail.Request{First: message.ChangesThrough.Token}))) // The reply has any error.
		if entry, err := loading.Receive[trail.Entry](audit.RecvMsg); err != nil || len(entry.Touched) != 1 {
			t.Errorf("the audit gave %q and %v", entry.Touched, err)
		}
	})
}

func TestHTTPReadersPassValuesThatJSONLacks(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		start, web := c.MustWriteSchema(anyValues), webOf(t, cluster.Nodes[0], false)
		values := holding(structpb.NewListValue(&structpb.ListValue{Values: []*structpb.Value{
			structpb.NewNumberValue(math.NaN()), structpb.NewNumberValue(math.Inf(1)), structpb.NewNumberValue(math.Inf(-1)), {}, structpb.NewNumberValue(2),
		}}))
		must.Get(c.WriteRelationships(t.Context(), writeOf(values, values)))
		expect := func(what, text string, times int) {
			if strings.Count(strings.ReplaceAll(text, " ", ""), `{"v":["NaN","Infinity","-Infinity",null,2]}`) != times {
				t.Errorf("%s gave %s", what, text)
			}
		}
		line, _ := web.watch(start).ReadString('\n')
		expect("the watch", line, 3)
		for path, filter := range map[string]string{"read": `, "relationshipFilter": {"resourceType": "doc"}`, "exportbulk": ""} {
			_, body := web.post("/v1/relationships/"+path, strings.NewReader(`{"consistency": {"fullyConsistent": true}`+filter+"}"))
			expect(path, string(must.Get(io.ReadAll(body))), 1)
		}
	})
}
