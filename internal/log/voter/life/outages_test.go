package life

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// fates are what may become of a voter in or after an outage. One that was silent and is "up" had only been cut off.
var fates = []string{"up", "restarted", "emptied", "down"}

// compareOutages takes a log that has long had only a bare majority, and gives its voters every combination of fates at
// one moment. It lists those after which the log resumes by itself only with demotion, or only without.
func compareOutages(t *testing.T, voters int) string {
	verdicts := map[[2]bool]string{{true, false}: "only with demotion", {false, true}: "only without"}
	majority := voters/2 + 1
	var lines []string
	counts := map[[2]bool]int{}
	for combination := range 1 << (2 * voters) {
		var fate []string
		for i := range voters {
			fate = append(fate, fates[combination>>(2*i)&3])
		}
		// The order of the majority makes no difference, and more than a minority of empty disks is beyond the promises.
		if !slices.IsSorted(fate[:majority]) || strings.Count(fmt.Sprint(fate), "emptied") >= majority {
			continue
		}
		outcome := [2]bool{resumes(t, fate, true), resumes(t, fate, false)}
		if counts[outcome]++; outcome[0] != outcome[1] {
			lines = append(lines, fmt.Sprintf("%s: majority %v, silent %v", verdicts[outcome], fate[:majority], fate[majority:]))
		}
	}
	slices.Sort(lines)
	return fmt.Sprintf("%s\n%d only with demotion, %d only without, %d with either, %d with neither", strings.Join(lines, "\n"),
		counts[[2]bool{true, false}], counts[[2]bool{false, true}], counts[[2]bool{true, true}], counts[[2]bool{}])
}

func resumes(t *testing.T, fate []string, demotion bool) bool {
	w, majority := newWorld(len(fate), 0), hostSet(1<<(len(fate)/2+1)-1)
	if demotion && !w.play(move{verb: "tends", others: majority.without(0), entries: len(fate) - 1}) {
		t.Fatal("the last voter was not demoted")
	}
	w.extend(0, entry{})
	w.replicateAll(0, majority)
	w.edit(0).leads = false
	var up hostSet
	for i := range fate {
		switch fate[i] {
		case "restarted":
			w.play(move{verb: "restarts", who: i})
		case "emptied":
			w.play(move{verb: "forgets", who: i})
		case "down":
			continue
		}
		up |= 1 << i
	}
	for range 3 {
		for i := range up.each {
			w.hear(i, up)
		}
	}
	for _, m := range w.moves() {
		if next := w.clone(); m.verb == "wins" && up.has(m.who) && m.others&^up == 0 && next.play(m) {
			if next.replicateAll(m.who, up); next.broken != "" {
				t.Errorf("after %v, %s", fate, next.broken)
			}
			return len(next.committed) > len(w.committed)
		}
	}
	return false
}
