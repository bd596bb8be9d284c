package api_test

import (
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestASpiceDBTokenMayBeReplacedBetweenPages(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		own, spicedb := wire.AtLeast(c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana"))), wire.AtLeast(&v1.ZedToken{Token: "GgQKAmFi"})
		for name, page := range pagers(t, c) {
			cursor := must.Get(page(spicedb, nil))[0]
			for _, next := range []*v1.Consistency{spicedb, own} {
				if _, err := page(next, cursor); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			}
		}
	})
}
