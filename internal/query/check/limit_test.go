package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The chain takes steps as the square of its length, so it passes the limit with few relationships.
func TestACheckPastTheLimitOnWorkIsAnErrorAndNotAnAnswer(t *testing.T) {
	const length = 4500
	var rows []string
	for i := range length {
		rows = append(rows, strings.Fields(fmt.Sprintf(
			"folder:%[1]d#parent@folder:%[2]d folder:%[1]d#twin@folder:%[1]d folder:%[1]d#viewer@user:ana folder:%[1]d#banned@user:ana", i, i+1))...)
	}
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		at := c.MustWriteSchema(strings.Replace(folders, "(viewer + parent->view) - banned",
			"(viewer - (banned - parent->view)) + twin->view\nrelation twin: folder", 1))
		for some := range slices.Chunk(rows, 1000) {
			at = c.MustWrite(testcluster.Touch(some...))
		}
		if c.MustAllow(wire.Exactly(at), fmt.Sprintf("folder:%d#view@user:ana", length-100)) {
			t.Error("the banned user is allowed near the top of the chain")
		}
		asked := tuple.MustParse("folder:0#view@user:ana")
		_, _, err := c.Check(t.Context(), wire.Exactly(at), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
		if s := status.Convert(err); s.Code() != codes.FailedPrecondition || fault.ReasonOf(s) != "MAXIMUM_DEPTH_EXCEEDED" {
			t.Errorf("the check of the whole chain gave %v", err)
		}
	})
}
