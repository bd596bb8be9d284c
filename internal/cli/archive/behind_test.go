package archive

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

// A slow link to the other node stands for the cost of a pass over its data.
func TestAFollowerThatIsBehindSharesOnePassAmongImports(t *testing.T) {
	const imports, pass = 40, time.Second
	options := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) { c.MergeRows = 1 }}
	withFollower(t, options, time.Hour, func(f *followed) {
		f.settle()
		f.Overwrite = true
		want := map[Until][]string{}
		for i := range imports {
			f.ID = fmt.Sprint("job-", i)
			f.mustLoad(viewers(i + 1))
			if token := f.client.MustWrite(testcluster.Delete(viewers(i/2 + 1)...)); i%13 == 0 {
				want[Until{Token: token.GetToken()}] = f.rowsAt(token)
			}
		}
		time.Sleep(time.Minute)
		f.cluster.Network.Delay(f.cluster.Nodes[0].Name, f.cluster.Nodes[1].Name, pass/2)
		f.follow()
		time.Sleep(imports / 10 * pass)
		f.settle()
		for until, rows := range want {
			f.restored(until).want(rows)
		}
	})
}
