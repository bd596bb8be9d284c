package simulated

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAnUndoStopsIfTheSchemaChangesWhatIsABanMeanwhile(t *testing.T) {
	schemaOf := func(view string) string {
		return `definition user {}
		definition folder { relation viewer: user }
		definition doc {
			relation parent: folder
			relation viewer: user
			relation banned: user
			permission view = ` + view + "\n}"
	}
	metadata := must(tuple.EncodeContext(must(structpb.NewStruct(map[string]any{audit.MetadataField: true}))))
	for first, want := range map[string]codes.Code{
		"viewer - banned":                    codes.Aborted,
		"viewer + parent->viewer":            codes.Aborted,
		"(parent->viewer + viewer) - banned": codes.OK,
	} {
		t.Run(first, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				const ban = "doc:plan#banned@user:ana"
				c, n := cluster.Nodes[0].Client(), cluster.Nodes[0].Node
				c.MustWriteSchema(schemaOf(first))
				c.MustWrite(testcluster.Touch(inPublic, ban))
				mistake := testcluster.Revision(c.MustWrite(testcluster.Delete(inPublic)))
				c.MustAllow(wire.AtLeast(c.MustWrite(testcluster.Delete(ban))), ban)

				changes, head := audit.Trail{Log: n.Feed, Replica: n.Replica, Writer: write.New(n.Replica, n.Feed)}, n.Replica.Head()
				undo := must(changes.Prepare(t.Context(), head, audit.Selection{First: mistake, Last: mistake}, []byte(metadata)))
				preview := must(undo.Preview(t.Context(), head))
				if len(preview.Updates)+len(preview.Skipped) != 1 {
					t.Fatalf("the preview is %+v", preview)
				}
				c.MustWriteSchema(schemaOf("(viewer + parent->viewer) - banned"))
				err := undo.Apply(t.Context(), preview, audit.Allowed{Skips: true}, func(audit.Undoing) error { return nil })
				if isBack := c.MustAllow(wire.Latest(), inPublic); isBack || status.Code(err) != want {
					t.Errorf("from `%s`, the undo ended with %v, and the parent is back without its ban: %v", first, err, isBack)
				}
			})
		})
	}
}

func TestAnUndoSeesABanThatWasLiftedUnderAnEarlierSchema(t *testing.T) {
	const ban = "doc:plan#banned@user:ana"
	renamed := strings.ReplaceAll(folderSchema, "banned", "blocked")
	for name, atTheMistake := range map[string]string{"that of the mistake": folderSchema, "a later one": renamed} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema(atTheMistake)
				c.MustWrite(testcluster.Touch(inPublic, "folder:public#viewer@user:ana"))
				if atTheMistake == folderSchema {
					c.MustWrite(testcluster.Touch(ban))
				}
				mistake := c.MustWrite(testcluster.Delete(inPublic)).GetToken()
				if atTheMistake != folderSchema {
					c.MustWriteSchema(folderSchema)
					c.MustWrite(testcluster.Touch(ban))
				}
				c.MustWrite(testcluster.Delete(ban))
				c.MustWriteSchema(renamed)
				expectRefusal(t, c, only(mistake), inPublic)
			})
		})
	}
}
