package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/changing"
)

func TestALastingPermissionIsEnoughForAChangeBesideGrantsThatKeepExpiring(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(documents + "\ndefinition job { relation runner: user }\ndefinition folder { relation editor: user | job#runner with expiration }")
		const owns = "folder:f#editor@user:ana"
		rows := []string{owns}
		for i := range 300 {
			expiry := time.Now().Add(time.Duration(i) * 20 * time.Millisecond).UTC().Format(time.RFC3339Nano)
			rows = append(rows, fmt.Sprintf("job:j%d#runner@user:ana", i), fmt.Sprintf("folder:f#editor@job:j%d#runner[expiration:%s]", i, expiry))
		}
		c.MustWrite(testcluster.Touch(rows...))
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		r := relationship(owns)
		_, err := changing.NewChangeServiceClient(c.Conn).Change(ctx, &changing.ChangeRequest{
			Updates:             touchRequest(anaViews).GetUpdates(),
			RequiredPermissions: []*v1.CheckBulkPermissionsRequestItem{{Resource: r.Resource, Permission: r.Relation, Subject: r.Subject}},
		})
		if err != nil {
			t.Errorf("the owner's change gave %v", err)
		}
	})
}

func TestStatusNamesOneWrongClockAmongSeveral(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		for _, p := range cluster.Voters {
			for skew, want := range map[time.Duration]string{-time.Hour: " is 1h0m0s behind", 3 * time.Second: " is 3s ahead"} {
				p.Skew.Store(int64(skew))
				time.Sleep(5 * time.Second)
				if problems := cluster.Nodes[0].Node.Status.Report(t.Context()).Problems; len(problems) != 1 || !strings.Contains(problems[0], p.Name+want) {
					t.Errorf("with the clock of %s off by %v, status says %q", p.Name, skew, problems)
				}
			}
			p.Skew.Store(0)
		}
		time.Sleep(5 * time.Second)
		if problems := cluster.Nodes[0].Node.Status.Report(t.Context()).Problems; len(problems) > 0 {
			t.Errorf("with every clock right, status says %q", problems)
		}
	})
}
