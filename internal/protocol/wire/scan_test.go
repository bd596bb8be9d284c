package wire

import (
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
)

func sampleRequests(t testing.TB) (single, bulk []byte) {
	key := tuple.MustParse("doc:" + strings.Repeat("a", 300) + "#view@group:eng#member").Key
	arguments := &structpb.Struct{Fields: map[string]*structpb.Value{"day": structpb.NewNumberValue(2)}}
	single, err := proto.Marshal(&v1.CheckPermissionRequest{
		Consistency: AtLeast(&v1.ZedToken{Token: "abc"}),
		Resource:    Object(key.Resource), Permission: key.Relation, Subject: Subject(key.Subject), Context: arguments,
	})
	if err != nil {
		t.Fatal(err)
	}
	item := &v1.CheckBulkPermissionsRequestItem{Resource: Object(key.Resource), Permission: key.Relation, Subject: Subject(key.Subject)}
	if bulk, err = proto.Marshal(&v1.CheckBulkPermissionsRequest{
		Consistency: &v1.Consistency{Requirement: &v1.Consistency_MinimizeLatency{MinimizeLatency: true}},
		Items:       []*v1.CheckBulkPermissionsRequestItem{item, item},
	}); err != nil {
		t.Fatal(err)
	}
	return single, bulk
}

func TestScanTakesOrdinaryRequests(t *testing.T) {
	single, bulk := sampleRequests(t)
	var c Checks
	if !c.Scan(string(single), false, 1) || !c.Scan(string(bulk), true, 2) || c.Scan(string(bulk), true, 1) {
		t.Error("want both requests taken, unless they have too many items")
	}
}

// Whatever Scan takes means to it what it means to the protobuf library.
func FuzzScan(f *testing.F) {
	single, bulk := sampleRequests(f)
	f.Add(single, false)
	f.Add(bulk, true)
	f.Fuzz(func(t *testing.T, message []byte, isBulk bool) {
		var c Checks
		if !c.Scan(string(message), isBulk, 10) {
			return
		}
		var want v1.CheckBulkPermissionsRequest
		var one v1.CheckPermissionRequest
		if isBulk && proto.Unmarshal(message, &want) != nil || !isBulk && proto.Unmarshal(message, &one) != nil {
			return // Bad text or a bad context, which the caller looks for.
		}
		if !isBulk {
			want.Consistency, want.WithTracing = one.Consistency, one.WithTracing
			want.Items = []*v1.CheckBulkPermissionsRequestItem{{Resource: one.Resource, Permission: one.Permission, Subject: one.Subject, Context: one.Context}}
		}
		if want.WithTracing || want.Consistency.GetFullyConsistent() || want.Consistency.GetAtExactSnapshot() != nil ||
			c.Token != want.Consistency.GetAtLeastAsFresh().GetToken() || len(c.Items) != len(want.Items) {
			t.Fatalf("read %+v from %v", c, &want)
		}
		for i, item := range want.Items {
			var arguments structpb.Struct
			got := c.Items[i]
			if got.Resource != ObjectOf(item.Resource) || got.Permission != item.Permission || got.Subject != SubjectOf(item.Subject) ||
				proto.Unmarshal([]byte(got.Context), &arguments) != nil || len(arguments.Fields) != len(item.Context.GetFields()) {
				t.Fatalf("read %+v from %v", got, item)
			}
		}
	})
}

// Whatever ScanWrite takes, a full decoder reads alike.
func FuzzScanWrite(f *testing.F) {
	var request v1.WriteRelationshipsRequest
	key := tuple.MustParse("doc:" + strings.Repeat("a", 300) + "#viewer@group:eng#member").Key
	add := func(taken bool) {
		message, err := proto.Marshal(&request)
		if _, _, ok := ScanWrite(string(message), nil); err != nil || ok != taken {
			f.Fatalf("it was taken (%v): %v, %v", ok, &request, err)
		}
		f.Add(message)
	}
	add(false)
	for operation := range v1.RelationshipUpdate_OPERATION_DELETE {
		request.Updates = append(request.Updates, &v1.RelationshipUpdate{
			Operation: operation + 1, Relationship: &v1.Relationship{Resource: Object(key.Resource), Relation: key.Relation, Subject: Subject(key.Subject)},
		})
		add(true)
	}
	request.OptionalPreconditions = []*v1.Precondition{{}}
	add(false)
	request.OptionalPreconditions, request.Updates[1].Relationship.OptionalCaveat = nil, &v1.ContextualizedCaveat{}
	add(false)
	f.Fuzz(func(t *testing.T, message []byte) {
		updates, creates, ok := ScanWrite(string(message), nil)
		var want v1.WriteRelationshipsRequest
		if !ok || slices.ContainsFunc(updates, func(u tuple.Update) bool { return u.Validate() != nil }) {
			return // The caller looks for bad text.
		}
		if err := proto.Unmarshal(message, &want); err != nil || len(want.Updates) != len(updates) || want.OptionalPreconditions != nil || want.OptionalTransactionMetadata != nil {
			t.Fatalf("read %v from %v: %v", updates, &want, err)
		}
		var wantCreates []tuple.Key
		for i, u := range want.Updates {
			decoded, err := TupleOf(u.Relationship)
			if u.Operation == v1.RelationshipUpdate_OPERATION_CREATE {
				wantCreates = append(wantCreates, decoded.Key)
			}
			if err != nil || updates[i] != (tuple.Update{Tuple: decoded, Delete: u.Operation == v1.RelationshipUpdate_OPERATION_DELETE}) {
				t.Fatalf("read %v from %v: %v", updates[i], u, err)
			}
		}
		if !slices.Equal(creates, wantCreates) {
			t.Fatalf("read the creations %v from %v", creates, &want)
		}
	})
}
