package api_test

import (
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/changing"
)

func TestARequiredPermissionPassesGroupsWhoseContextsFillSeveralPages(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(`caveat noted(note string) { note != "" } definition user {} definition group { relation member: user }
			definition doc { relation viewer: user | group#member with noted }`)
		shares := numbered(`doc:plan#viewer@group:g%d#member[noted:{"note":"`+strings.Repeat("x", 2000)+`"}]`, 3000)
		for page := range slices.Chunk(append(shares, "group:g2999#member@user:ana"), 1000) {
			c.MustWrite(testcluster.Touch(page...))
		}
		ana := relationship(anaViews)
		_, err := changing.NewChangeServiceClient(c.Conn).Change(t.Context(), &changing.ChangeRequest{
			Updates:             []*v1.RelationshipUpdate{update(v1.RelationshipUpdate_OPERATION_TOUCH, "doc:plan#viewer@user:bob")},
			RequiredPermissions: []*v1.CheckBulkPermissionsRequestItem{{Resource: ana.Resource, Permission: "viewer", Subject: ana.Subject}},
		})
		if err != nil {
			t.Error(err)
		}
	})
}
