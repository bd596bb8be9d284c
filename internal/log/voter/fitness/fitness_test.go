package fitness

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// TestScripts runs each file in testdata against the judge of voter 2. At first voter 1 leads four others, every delay
// is 100 ms, and commits are on time. A line is one of the commands in script.do, whose lists of voters are digits, or
//
//	wait DURATION => EVENTS
//
// which steps the judge for that long, and gives all that it then does and every change of its mind.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := newScript(t)
			for i, line := range strings.Split(string(text), "\n") {
				command, want, _ := strings.Cut(line, " => ")
				if line == "" || line[0] == '#' {
					continue
				}
				if got := s.do(strings.Fields(command)); got != want {
					t.Errorf("%s:%d: %s gave %q, want %q", path, i+1, command, got, want)
				}
			}
		})
	}
}

const tick = 50 * time.Millisecond

// script is a judge and the world that it sees.
type script struct {
	*testing.T
	judge Judge
	view  View
	peers map[uint64]Peer
	// lateness is the age of every proof. The leader delivers deliveredRate bytes a second, and voter 2 can send uplinkRate.
	lateness                  time.Duration
	deliveredRate, uplinkRate int
	// trial is answered at answeredAt.
	trial      *Trial
	answeredAt time.Duration
	beliefs    []string
}

func newScript(t *testing.T) *script {
	s := &script{T: t, view: View{Term: 1, Self: 2, Leader: 1, Voters: 5}, peers: map[uint64]Peer{}, uplinkRate: 1 << 30}
	s.do([]string{"delay", "1345", "100ms"})
	s.wait(10 * time.Second)
	return s
}

func (s *script) do(words []string) string {
	last := words[len(words)-1]
	switch words[0] {
	case "wait":
		return s.wait(s.duration(last))
	case "lateness":
		s.lateness = s.duration(last)
	case "sync":
		s.view.SyncTime = s.duration(last)
	case "delivered-kb":
		s.deliveredRate = 1000 * s.number(last)
	case "uplink-kb":
		s.uplinkRate = 1000 * s.number(last)
	case "hauling":
		s.view.SendingLarge = true
	case "term":
		s.view.Term = uint64(s.number(last))
	case "leader":
		s.view.Leader = uint64(s.number(last))
	case "lose-lead":
		s.judge.LostLead(s.view.Now)
	case "dismissed":
		s.judge.Dismissed(uint64(s.number(last)), s.view.Now)
	case "delay":
		s.edit(words[1], func(p *Peer) { p.Delay = s.duration(last) })
	case "pace":
		s.edit(words[1], func(p *Peer) { p.Pace = s.duration(last) })
	case "object":
		s.edit(last, func(p *Peer) { p.Objects = true })
	case "down":
		delete(s.peers, uint64(s.number(last)))
	default:
		s.Fatalf("unknown command %q", words)
	}
	return ""
}

func (s *script) edit(digits string, change func(*Peer)) {
	for _, digit := range digits {
		id := uint64(digit - '0')
		p := s.peers[id]
		p.ID = id
		change(&p)
		s.peers[id] = p
	}
}

func (s *script) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		s.Fatal(err)
	}
	return d
}

func (s *script) number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		s.Fatal(err)
	}
	return n
}

// wait returns the events of a period, without those that repeat the one before.
func (s *script) wait(period time.Duration) string {
	var events []string
	for range period / tick {
		events = append(events, s.step()...)
	}
	if len(events) == 0 {
		return "nothing"
	}
	return strings.Join(slices.Compact(events), ", ")
}

func (s *script) step() (events []string) {
	s.view.Now += tick
	if leader, ok := s.peers[s.view.Leader]; ok {
		leader.ReceivedBytes += int64(s.deliveredRate) / int64(time.Second/tick)
		s.peers[leader.ID] = leader
	}
	if s.trial != nil && s.view.Now >= s.answeredAt {
		for range s.trial.Peers {
			s.judge.Answered(s.trial.Number, s.view.Now)
		}
		s.trial = nil
	}
	s.judge.Proved(s.view.Now - s.lateness)
	s.view.Peers = slices.Collect(maps.Values(s.peers))
	act := s.judge.Step(s.view)

	before := s.beliefs
	s.beliefs = s.believed()
	for _, belief := range before {
		if !slices.Contains(s.beliefs, belief) {
			events = append(events, "not "+belief)
		}
	}
	for _, belief := range s.beliefs {
		if !slices.Contains(before, belief) {
			events = append(events, belief)
		}
	}
	if t := act.Trial; t != nil {
		sentBytes := t.PaddingBytes * len(t.Peers)
		s.trial, s.answeredAt = t, s.view.Now+s.peers[3].Delay+time.Duration(sentBytes)*time.Second/time.Duration(s.uplinkRate)
		events = append(events, "trial")
	}
	if act.Dismiss {
		events = append(events, "dismiss")
	}
	return events
}

func (s *script) believed() (beliefs []string) {
	j := &s.judge
	all := map[string]bool{
		"late": j.Late(), "overloaded": j.Overloaded(), "objecting": j.Objection() == s.view.Term,
		"on probation": j.OnProbation(), "passing over 1": j.PassesOver(1, s.view.Now),
		"slow disk": j.Weakness() == SlowDisk, "slow trips": j.Weakness() == SlowTrips, "narrow": j.Weakness() == NarrowLinks, "3 is sluggish": j.Sluggish(3),
	}
	maps.DeleteFunc(all, func(_ string, held bool) bool { return !held })
	return slices.Sorted(maps.Keys(all))
}
