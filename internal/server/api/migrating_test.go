package api_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// To resume a restore, zed sends each batch again as one write.
func TestTheBatchOfTheDocumentedRestoreFitsInAWrite(t *testing.T) {
	printed := regexp.MustCompile(`--batch-size (\d+)`).FindSubmatch(must.Get(os.ReadFile("../../../docs/migrating.md")))
	if printed == nil {
		t.Fatal("docs/migrating.md gives no batch size")
	}
	simulate(t, testcluster.Options{}, func(_ *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(numbered("doc:d%d#viewer@user:ana", must.Get(strconv.Atoi(string(printed[1]))))...))
	})
}
