package simulated

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// damageSkeletons flips a bit near the end of each other node's saved skeleton, which its sender does not look at.
func damageSkeletons(m *meshed) {
	for _, p := range m.Nodes[1:] {
		path := p.Disk.PathJoin(testcluster.Dir, skeleton.FileName)
		content := must(disk.ReadFile(p.Disk, path))
		content[len(content)-200] ^= 1
		file := must(p.Disk.Create(path, vfs.WriteCategoryUnspecified))
		must(file.Write(content))
		if err := file.Close(); err != nil {
			m.Fatal(err)
		}
	}
}

// crowdFirstSlot puts two more teams in the one slot from which an empty node estimates the size of the whole graph.
func crowdFirstSlot(m *meshed) {
	for i, found := 0, 0; found < 2; i++ {
		if team := (tuple.Object{Type: "team", ID: fmt.Sprint("new", i)}); m.asker.Node.Replica.Cluster().Of(team).Slot() == 0 {
			m.write(testcluster.Touch(fmt.Sprintf("team:%s#member@team:0#within", team.ID)))
			found++
		}
	}
}

func TestAnEmptyNodeCopiesASavedSkeletonThatIsOlderThanTheLog(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	cases := map[string]struct {
		afterSave func(*meshed)
		isUsed    bool
	}{
		"edited":    {func(*meshed) {}, true},
		"imported":  {func(m *meshed) { m.importRows() }, true},
		"damaged":   {damageSkeletons, false},
		"uneven":    {crowdFirstSlot, true},
		"with none": {func(m *meshed) { m.Nodes[1].LoseFile(skeleton.FileName) }, true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			o := testcluster.Options{Nodes: 4, Cells: 2, Configure: func(c *node.Config) { c.Thresholds.LargeSkeletonObjects, c.LogTail = -1, time.Second }}
			inMesh(t, o, func(m *meshed) {
				m.setSchema(meshSchema + "\n") // That has every node save its skeleton.
				time.Sleep(3 * time.Second)
				m.redraw()
				c.afterSave(m)
				m.AwaitTrimmed(m.edit().Revision)
				m.asker.Crash()
				m.asker.Disk = vfs.NewCrashableMem()
				m.writeUnseen(m.Graph(time.Now()))
				m.asker.Start()
				m.AwaitSettled()
				awaitWarm(m.Cluster)
				m.expect(m.edit(), withSkeleton)
				if state := m.state(); state.Restored != c.isUsed {
					t.Errorf("the skeleton is %+v", state)
				}
			})
		})
	}
}

// writeUnseen is write, while the asker is down.
func (m *meshed) writeUnseen(updates []tuple.Update) {
	m.history.Apply(testcluster.Revision(m.writer.MustWrite(updates)), updates)
}

func TestCellsTakeTurnsToReadASecondSkeleton(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	const delay = 100 * time.Millisecond
	var relations, names string
	for i := range 40 { // The first skeleton has no lanes for so many.
		relations, names = relations+fmt.Sprintf("relation guest_%d: team#within\n", i), names+fmt.Sprintf("guest_%d + ", i)
	}
	widened := strings.Replace(meshSchema, "permission read = reader", relations+"permission read = "+names+"reader", 1)
	for _, firstCellDies := range []bool{false, true} {
		t.Run(fmt.Sprint("firstCellDies=", firstCellDies), func(t *testing.T) {
			o := testcluster.Options{Nodes: 6, Cells: 3, Configure: func(c *node.Config) {
				c.Thresholds.LargeSkeletonObjects, c.Thresholds.SkeletonBytes = -1, 8<<30 // A large budget leaves few bits to lanes.
			}}
			inMesh(t, o, func(m *meshed) {
				for _, from := range m.Nodes {
					for _, to := range m.Nodes {
						m.Network.Delay(from.Name, to.Name, delay)
					}
				}
				m.setSchema(widened)
				time.Sleep(delay)
				reading := slices.Clone(m.Nodes)
				if firstCellDies {
					reading = slices.DeleteFunc(reading, func(p *testcluster.Process) bool {
						if p.Cell == 0 {
							p.Crash()
						}
						return p.Cell == 0
					})
				}
				firstEnded := map[int]time.Time{}
				for deadline := time.Now().Add(time.Minute); len(reading) > 0; time.Sleep(delay / 10) {
					if time.Now().After(deadline) {
						t.Fatalf("%s never had its turn", reading[0].Name)
					}
					reading = slices.DeleteFunc(reading, func(p *testcluster.Process) bool {
						hasEnded := !p.Node.Engine.Stats().Skeleton.Reading
						if hasEnded && firstEnded[p.Cell].IsZero() {
							firstEnded[p.Cell] = time.Now()
						}
						return hasEnded
					})
				}
				for cell := 1; cell < 3; cell++ {
					if gap := firstEnded[cell].Sub(firstEnded[cell-1]); gap < 4*delay {
						t.Errorf("cell %d ended its reading %v after the cell before", cell, gap)
					}
				}
				if !firstCellDies {
					m.expect(m.edit(), withSkeleton)
				}
			})
		})
	}
}
