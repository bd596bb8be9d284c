package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAFullyConsistentCallWithATokenFitsAnyRateOfARestedKey(t *testing.T) {
	const ids = 150
	for _, rate := range []int{1, 100} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			keys := filepath.Join(t.TempDir(), "keys")
			must.Do(os.WriteFile(keys, fmt.Appendf(nil, "slow check,lookup,assume,rate=%d slow\n", rate), 0o600))
			o := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }}
			simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, admin *client.Client) {
				c, check := connect(t, cluster, cluster.Nodes[0], "slow"), view(0)
				check.Token, check.FullyConsistent = must.Get(admin.Write(t.Context(), sharing(t))), true
				of := client.Resources{Type: "doc", Permission: "view", Subject: check.Subject, Token: check.Token, FullyConsistent: true}
				assuming := must.Get(client.Assume(t.Context(), client.Relationship{Resource: view(1).Resource, Relation: "viewer", Subject: check.Subject}))
				for _, call := range []func() (any, error){
					func() (any, error) { return c.Cover(t.Context(), of) },
					func() (any, error) { return c.Count(t.Context(), of, 0) },
					func() (any, error) { return c.Check(assuming, check) },
					func() (any, error) { return c.Filter(t.Context(), of, slices.Repeat([]string{"0"}, ids)) },
				} {
					time.Sleep(2 * time.Second)
					began := time.Now()
					if answer, err := call(); err != nil || time.Since(began) > 2*time.Second/time.Duration(rate) {
						t.Errorf("%T took %v, and gave %v", answer, time.Since(began), err)
					}
				}
				if _, err := c.Count(t.Context(), of, 0); status.Code(err) != codes.ResourceExhausted {
					t.Errorf("straight after the filter, a count gave %v", err)
				}
			})
		})
	}
}
