package skeleton_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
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

// A node charges a pass at its pauses, for what the pass then says that it takes.
func TestASearchOfWideGroupsIsChargedBeforeItTakesMuchMemory(t *testing.T) {
	knownbug.Expect(t, "searches-of-wide-groups-pass-limit", "between two charges", func(t *testing.T) {
		const groups, mostStepBytes = 40_000, 256 << 10
		inOffice(t, roomy, func(w *world) {
			rows := []string{"doc:wide#parent@folder:wide", "folder:wide#viewer@group:top#member", "group:desk#member@user:eve"}
			rows = append(rows, "group:below0#member@group:between#member", "group:between#member@group:above0#member")
			for i := range groups {
				rows = append(rows, fmt.Sprintf("group:top#member@group:below%d#member", i), fmt.Sprintf("group:above%d#member@group:desk#member", i))
			}
			w.write(testcluster.Touch(rows...))
			time.Sleep(10 * time.Second)
			chargedBytes, stepBytes := 0, 0
			charge := func() error {
				stepBytes, chargedBytes = max(stepBytes, w.pass.SizeBytes()-chargedBytes), w.pass.SizeBytes()
				return nil
			}
			graph := graphOf(source{w.head, &w.gets}, w.View(w.head.Snapshot))
			outcome := w.pass.Run(w.resolve(w.head, query("doc:wide#view@user:eve")), graph, new(eval.Fetched), eval.Effort{Steps: math.MaxInt32, Pause: charge})
			if answer := answerOf(outcome); answer != "yes" {
				t.Fatalf("it answered %s", answer)
			}
			if _ = charge(); stepBytes > mostStepBytes {
				t.Errorf("the pass grew by %d bytes between two charges", stepBytes)
			}
		})
	})
}
