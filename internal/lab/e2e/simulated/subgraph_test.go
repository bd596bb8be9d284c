package simulated

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
)

func TestLongSearchesGoThroughASubgraphAndFollowItsChanges(t *testing.T) {
	const levels, width = 20, 40
	group := func(level, i int) string { return fmt.Sprintf("team:deep-%d-%d", level, i%width) }
	nesting := func(level, i int) []string {
		return []string{group(level, i) + "#member@" + group(level+1, 2*i) + "#within", group(level, i) + "#member@" + group(level+1, 2*i+1) + "#within"}
	}
	small := func(c *node.Config) {
		c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Thresholds.ResultBytes = 1, 1<<20, 200
	}
	inMesh(t, testcluster.Options{Cells: 1, Configure: small}, func(m *meshed) {
		random := rand.New(rand.NewPCG(*firstSeed, 2))
		for level := range levels {
			var rows []string
			for i := range width {
				rows = append(append(rows, nesting(level, i)...), fmt.Sprintf("%s#member@user:%d-%d", group(level+1, i), level+1, i))
			}
			m.write(testcluster.Touch(rows...))
		}
		time.Sleep(5 * time.Second)
		var cut []string
		for round := range 12 {
			if cut != nil {
				m.write(testcluster.Touch(cut...))
			}
			cut = nil
			for _, i := range random.Perm(width)[:width/2] {
				cut = slices.Concat(cut, nesting(levels-1-round%4, i))
			}
			at := m.write(testcluster.Delete(cut...))
			var checks []string
			for i := range width / 2 {
				checks = append(checks, fmt.Sprintf("%s#within@user:%d-%d", group(0, i), levels, random.IntN(2*width)))
			}
			m.compareChecks(at, checks)
			time.Sleep(100 * time.Millisecond)
		}
		// Without one, these searches would have called for a dozen.
		if s := m.asker.Node.Engine.Stats(); s.Halo.Subgraphs == 0 || s.Halo.Subgraphs > 3 {
			m.Errorf("%d searches made %d subgraphs", s.Searched, s.Halo.Subgraphs)
		}
	})
}

// teamName lengthens a name until the asker owns that team, or does not. Each cluster deals out its objects differently.
func (m *meshed) teamName(name string, askerOwns bool) string {
	for m.asker.Owns(tuple.Object{Type: "team", ID: name}) != askerOwns {
		name += "x"
	}
	return name
}

func TestAHaloTakesInTheUpperLevelsThatLongSearchesLack(t *testing.T) {
	const tops, middles, leaves = 12, 12, 60
	holds := func(group, subgroup string) string { return "team:" + group + "#member@team:" + subgroup + "#within" }
	named := func(level string, i int) string { return fmt.Sprint(level, "-", i) }
	small := func(c *node.Config) {
		c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Thresholds.ResultBytes = 1, 1<<20, 1
	}
	inMesh(t, testcluster.Options{Cells: 1, Configure: small}, func(m *meshed) {
		var rows, links, checks []string
		for i := range middles * leaves {
			rows = append(rows, holds(named("middle", i%middles), named("leaf", i)))
		}
		// Every top leads to all the middles. Only its owner's halo has its upper group, and the lower one that has its user.
		for i := range tops {
			top := m.teamName(named("top", i), i%3 == 0)
			for j := range middles {
				rows = append(rows, holds(top, named("middle", j)))
			}
			rows = append(rows, holds(top, named("upper", i)), fmt.Sprintf("team:lower-%d#member@user:%d", i, i))
			links = append(links, holds(named("upper", i), named("lower", i)))
			checks = append(checks, fmt.Sprintf("team:%s#within@user:%d", top, i))
		}
		m.write(testcluster.Touch(rows...))
		time.Sleep(5 * time.Second)
		random := rand.New(rand.NewPCG(*firstSeed, 3))
		for range 10 {
			random.Shuffle(tops, func(i, j int) { links[i], links[j] = links[j], links[i] })
			at := m.write(slices.Concat(testcluster.Touch(links[:tops/2]...), testcluster.Delete(links[tops/2:]...)))
			m.compareChecks(at, checks)
			time.Sleep(100 * time.Millisecond)
			m.compareChecks(at, checks)
		}
		if s := m.asker.Node.Engine.Stats(); s.Halo.Extended == 0 {
			m.Errorf("%d searches added nothing to the halo", s.Searched)
		}
	})
}
