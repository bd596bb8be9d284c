package client_test

import (
	"encoding/json"
	"math"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestNumbersInAContextArriveAsTheyWereGiven(t *testing.T) {
	const id = 1541815603606036481
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		admin := cluster.Nodes[0].Client()
		admin.MustWriteSchema(schema + `
			caveat int_is(v int) { v == 1541815603606036481 }
			caveat uint_is(v uint) { v == 18446744073709551613u }
			caveat list_has(v list<int>) { -1541815603606036481 in v }
			caveat any_has(v map<any>) { v.ids[0] == 1541815603606036481 }
			caveat double_is(v double) { v == 0.1 }
			caveat except(v int, blocked int) { v != blocked }
			definition old { relation member: user with except }
			definition tenant { relation member: user with int_is | user with uint_is | user with list_has | user with any_has | user with double_is }`)
		rows := must.Get(admin.ImportBulkRelationships(t.Context())) // It takes numbers as earlier releases stored them.
		rounded := must.Get(wire.Relationship(tuple.MustParse(`old:0#member@user:ana[except:{"blocked":1541815603606036500}]`)))
		_ = rows.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{rounded}})
		must.Get(rows.CloseAndRecv())
		for _, v := range []int64{id, 1} {
			check := view(0)
			check.Resource.Type, check.Permission, check.Context, check.FullyConsistent = "old", "member", map[string]any{"v": v}, true
			if result, err := c.Check(t.Context(), check); status.Code(err) != codes.InvalidArgument {
				t.Errorf("%d against a rounded number: %v, %v", v, result.Allowed, err)
			}
		}
		for _, k := range []struct {
			caveat  string
			value   any
			allowed bool
			code    codes.Code
		}{
			{"int_is", int64(id), true, codes.OK},
			{"int_is", uint64(id), true, codes.OK},
			{"int_is", json.Number("1541815603606036481"), true, codes.OK},
			{"int_is", int64(id - 1), false, codes.OK},
			{"int_is", 1<<53 - 1, false, codes.OK},
			{"int_is", uint64(math.MaxUint64), false, codes.InvalidArgument},
			{"int_is", float64(id), false, codes.InvalidArgument}, // As any other client would send it.
			{"uint_is", uint64(math.MaxUint64 - 2), true, codes.OK},
			{"uint_is", uint64(math.MaxUint64 - 3), false, codes.OK},
			{"list_has", []any{1, int64(-id)}, true, codes.OK},
			{"list_has", []any{1, float64(-id)}, false, codes.InvalidArgument},
			{"any_has", map[string]any{"ids": []any{int64(id)}}, true, codes.OK},
			{"any_has", map[string]any{"ids": []any{int64(id + 1)}}, false, codes.OK},
			{"double_is", float32(0.1), true, codes.OK},
			{"double_is", int64(id), false, codes.OK},
		} {
			check := view(k.caveat)
			check.Resource.Type, check.Permission, check.Context = "tenant", "member", map[string]any{"v": k.value}
			check.Token = client.Token(admin.MustWrite(testcluster.Touch("tenant:" + k.caveat + "#member@user:ana[" + k.caveat + "]")).GetToken())
			if result, err := c.Check(t.Context(), check); result.Allowed != k.allowed || status.Code(err) != k.code {
				t.Errorf("%s of %T %v: %v, %v", k.caveat, k.value, k.value, result.Allowed, err)
			}
		}
	})
}
