package api_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestACycleAboveAChainIsNamedWithoutTheChain(t *testing.T) {
	for levels, want := range map[int]string{
		0:    "cycle of doc:d0#view, doc:d0#banned;",
		20:   "cycle of doc:d20#view, doc:d20#banned;",
		300:  "cycle of doc:d300#view, doc:d300#banned;",
		1500: "cycle of doc#view, doc#banned;",
	} {
		t.Run(fmt.Sprint(levels), func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema(`definition user {}
					definition doc {
						relation parent: doc
						relation viewer: user
						relation banned: doc#view
						permission view = (viewer + parent->view) - banned
					}`)
				rows := []string{fmt.Sprintf("doc:d%d#viewer@user:ana", levels), fmt.Sprintf("doc:d%d#banned@doc:d%[1]d#view", levels)}
				for i := range levels {
					rows = append(rows, fmt.Sprintf("doc:d%d#parent@doc:d%d", i, i+1))
				}
				for page := range slices.Chunk(rows, 1000) {
					c.MustWrite(testcluster.Touch(page...))
				}
				_, err := c.CheckPermission(t.Context(), checkRequest(wire.Latest(), "doc:d0#view@user:ana"))
				wantError(t, err, codes.FailedPrecondition, "", want)
			})
		})
	}
}
