package skeleton_test

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/query/eval"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestAPassCopiesAGroupsLinksOnceAndCountsThem(t *testing.T) {
	const subgroups, folders, linkBytes = 5000, 300, 48
	inOffice(t, roomy, func(w *world) {
		var rows []string
		for i := range subgroups {
			rows = append(rows, fmt.Sprintf("group:all#member@group:%d#member[expiration:2040-01-01T00:00:00Z]", i))
		}
		for i := range folders {
			rows = append(rows, fmt.Sprintf("doc:wide#parent@folder:%d", i), fmt.Sprintf("folder:%d#viewer@group:all#member", i))
		}
		w.write(testcluster.Touch(rows...))
		time.Sleep(10 * time.Second)
		var answer string
		allocated := allocatedBy(func() { // A userset's check is walked.
			answer = w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, &w.gets}, query("doc:wide#view@group:other#member"), math.MaxInt32)
		})
		if counted := w.pass.SizeBytes(); answer != "no" || counted < subgroups*linkBytes || allocated > 4*counted {
			t.Errorf("it answered %s, allocated %d bytes and counted %d", answer, allocated, counted)
		}
	})
}

func TestABatchLeavesACheckWithLargeContextsToAPass(t *testing.T) {
	inOffice(t, roomy, func(w *world) {
		w.setSchema("caveat noted(note string) { note != '' }\n" + strings.ReplaceAll(documents, "parent: folder", "parent: folder | folder with noted"))
		var rows []string
		for i := range 200 {
			rows = append(rows, fmt.Sprintf(`doc:wide#parent@folder:%d[noted:{"note":"%024000d"}]`, i, i))
		}
		at := w.write(testcluster.Touch(rows...))
		in := &inputs{snapshot: at, queries: []reference.Query{query("doc:wide#view@user:ana")}}
		if allocated := allocatedBy(func() { w.decide(&w.evaluator, w.View(at.Snapshot), in) }); allocated > 1<<20 {
			t.Errorf("one check allocated %d bytes", allocated)
		}
	})
}

// A node charges a pass at its pauses, for what the pass then says that it takes, and may refuse.
func TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory(t *testing.T) {
	const groups, slackBytes = 40_000, 256 << 10
	// What grows leaves its earlier forms behind, for the collector.
	const allocatedPerHeld = 3
	for name, terms := range map[string]string{"plain": "", "expiring": "[expiration:2040-01-01T00:00:00Z]"} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, roomy, func(w *world) {
				rows := []string{"doc:wide#parent@folder:wide", "folder:wide#viewer@group:top#member", "group:desk#member@user:eve"}
				rows = append(rows, "group:below0#member@group:between#member", "group:between#member@group:above0#member")
				for i := range groups {
					rows = append(rows, fmt.Sprintf("group:top#member@group:below%d#member%s", i, terms), fmt.Sprintf("group:above%d#member@group:desk#member%s", i, terms))
				}
				w.write(testcluster.Touch(rows...))
				time.Sleep(10 * time.Second)
				graph, q := graphOf(source{w.head, &w.gets}, w.View(w.head.Snapshot)), w.resolve(w.head, query("doc:wide#view@user:eve"))
				errNoRoom := errors.New("no room")
				for roomBytes := 32 << 10; ; roomBytes *= 2 {
					pass, chargedBytes, outcome := new(eval.Pass), 0, eval.Outcome{}
					charge := func() error {
						if pass.SizeBytes() > roomBytes {
							return errNoRoom
						}
						chargedBytes = max(chargedBytes, pass.SizeBytes())
						return nil
					}
					allocated := allocatedBy(func() {
						outcome = pass.Run(q, graph, new(eval.Fetched), eval.Effort{Steps: math.MaxInt32, Pause: charge})
					})
					pass.Release()
					if allocated > allocatedPerHeld*chargedBytes+slackBytes {
						t.Errorf("with room for %d bytes, the pass allocated %d and was charged for %d", roomBytes, allocated, chargedBytes)
					}
					if !errors.Is(outcome.Err, errNoRoom) {
						if answer := answerOf(outcome); answer != "yes" || roomBytes < slackBytes {
							t.Errorf("with room for %d bytes, it answered %s", roomBytes, answer)
						}
						return
					}
				}
			})
		})
	}
}
