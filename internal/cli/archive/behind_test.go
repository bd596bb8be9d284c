package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/meter"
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

func TestARestartHidesNoBackupThatHasDied(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		p := f.cluster.Nodes[0]
		ageAfterRestart := func(prepare func()) (time.Duration, bool) {
			p.Crash()
			prepare()
			p.Start()
			return p.Node.Meter.BackupAge()
		}
		time.Sleep(2 * time.Minute)
		f.settle()
		time.Sleep(5 * time.Minute)
		for range 2 {
			if age, _ := ageAfterRestart(func() {}); age < 5*time.Minute || age > 6*time.Minute {
				f.Errorf("five minutes after it died, the backup's age is %v", age)
			}
		}
		path := p.Disk.PathJoin(testcluster.Dir, meter.BackupFile)
		for name, prepare := range map[string]func(){
			"a day later": func() {
				file := must.Get(p.Disk.Create(path, vfs.WriteCategoryUnspecified))
				must.Get(fmt.Fprint(file, time.Now().Add(-25*time.Hour).Format(time.RFC3339)))
				must.Do(file.Close())
			},
			"without its file": func() { must.Do(p.Disk.RemoveAll(path)) },
		} {
			if _, known := ageAfterRestart(prepare); known {
				f.Errorf("%s, the backup is not forgotten", name)
			}
		}
	})
}
