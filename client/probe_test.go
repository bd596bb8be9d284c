package client_test

import (
	"testing"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAFullyConsistentCoverWithATokenOutlivesACaveatThatFails(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		plain := cluster.Nodes[0].Client()
		plain.MustWriteSchema(cluster.Nodes[0].Node.Replica.Head().Schema.Text + `
			caveat share(seats int) { 1 / seats == 1 }
			definition seat { relation viewer: user with share }`)
		token := plain.MustWrite(testcluster.Touch(`seat:plan#viewer@user:ana[share:{"seats":0}]`))
		of := client.Resources{Type: "seat", Permission: "viewer", Subject: client.Object{Type: "user", ID: "ana"}, Token: client.Token(token.GetToken())}
		want := must.Get(c.Cover(t.Context(), of))
		of.FullyConsistent = true
		if got, err := c.Cover(t.Context(), of); err != nil || got.Exact || len(got.IDs) != len(want.IDs) {
			t.Errorf("got %+v and %v; want %+v", got, err, want)
		}
	})
}
