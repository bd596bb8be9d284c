package check_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// planOtherwise has a node seek bans under another tag, as a different release might.
func planOtherwise(p *plan.Plan) {
	banned := p.Type("doc").Relation("banned")
	banned.Direct[0].Tag++
	banned.Tags = 0
	p.Fingerprint++
}

func TestAPeerWithAnotherPlanIsPassedOver(t *testing.T) {
	for _, cells := range []int{1, 2} {
		t.Run(fmt.Sprint(cells, " cells"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{Nodes: 2 * cells, Cells: cells})
				client := cluster.Nodes[0].Client()
				client.MustWriteSchema(`definition user {}
					definition doc {
						relation viewer: user
						relation banned: user
						permission view = viewer - banned
					}`)
				time.Sleep(time.Second)
				synctest.Wait()
				// Only the asker's neighbour keeps the usual plan. With one cell, its slots have no other owner.
				for i, p := range cluster.Nodes {
					if i == 0 || p.Cell != cluster.Nodes[0].Cell {
						planOtherwise(p.Node.Engine.Plan())
					}
				}
				for i := range 16 {
					doc := fmt.Sprint("doc:d", i)
					at := wire.AtLeast(client.MustWrite(testcluster.Touch(doc+"#viewer@user:ana", doc+"#banned@user:ana")))
					r := tuple.MustParse(doc + "#view@user:ana")
					result, _, err := client.Check(t.Context(), at, reference.Query{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject})
					if result.Answer != reference.No || err != nil && (cells > 1 || status.Code(err) != codes.Unavailable) {
						t.Errorf("the banned user's check of %s gave %v, %v", doc, result.Answer, err)
					}
				}
			})
		})
	}
}
