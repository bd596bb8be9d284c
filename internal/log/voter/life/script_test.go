package life

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestScripts plays the files in testdata. With -rewrite, it updates their expected output. The commands are:
//
//	found voters=3 learners=1   begins with a healthy log, of two entries and one more for each learner
//	play                        makes the moves that follow it, and shows what they did. See move.
//	status                      shows each host
//	outages voters=3            lists the cases that demotion decides. See compareOutages.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var w *world
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var voters, learners int
			d.MaybeScanArgs(t, "voters", &voters)
			d.MaybeScanArgs(t, "learners", &learners)
			switch d.Cmd {
			case "found":
				w = newWorld(voters, learners)
				return ""
			case "play":
				return w.narrate(d.Input)
			case "status":
				return w.describe()
			case "outages":
				return compareOutages(t, voters)
			}
			return "no such command"
		})
	})
}

func (w *world) narrate(script string) string {
	var out strings.Builder
	w.watch = func(h *host, before Phase, actions []Action) {
		h.machine.check()
		if h.machine.phase != before {
			fmt.Fprintf(&out, "  %s is %s\n", h.Addr, h.machine.phase)
		}
		for _, action := range actions {
			switch a := action.(type) {
			case StartRaft:
				fmt.Fprintf(&out, "  %s starts Raft in term %d, with entry %d as its floor\n", h.Addr, a.Term, h.machine.floor.Index)
			case Propose:
				fmt.Fprintf(&out, "  %s proposes %s\n", h.Addr, describeMembers(a.List))
			case Stop:
				fmt.Fprintf(&out, "  %s: %v\n", h.Addr, a.Err)
			case Refuse:
				if line := fmt.Sprintf("  %s refuses: %v\n", h.Addr, a.Err); !strings.Contains(out.String(), line) {
					out.WriteString(line)
				}
			}
		}
	}
	for line := range strings.Lines(script) {
		m, committed := parseMove(line), len(w.committed)
		fmt.Fprintln(&out, m)
		if !w.play(m) {
			out.WriteString("  not possible\n")
		}
		if len(w.committed) > committed {
			fmt.Fprintf(&out, "  entry %d is committed\n", len(w.committed))
		}
	}
	return out.String() + w.broken
}

func describeMembers(members []MemberState) string {
	var words []string
	for _, s := range members {
		switch {
		case s.Learner:
			words = append(words, s.Name+" (learner)")
		case s.Demoted:
			words = append(words, s.Name+" (demoted)")
		default:
			words = append(words, s.Name)
		}
	}
	return strings.Join(words, ", ")
}

func (w *world) describe() string {
	var out strings.Builder
	for _, h := range w.hosts {
		m := &h.machine
		fmt.Fprintf(&out, "%s is %s, with %d entries and the members %s\n", h.Addr, m.phase, len(h.log), describeMembers(m.membership.List))
		if !m.Sound() && m.phase != Stopped {
			fmt.Fprintf(&out, "  %s\n", m.Problem())
		}
	}
	return out.String()
}
