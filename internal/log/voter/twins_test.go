package voter

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

var twinSeeds = flag.Uint64("twin-seeds", 6, "how many seeds TestTwinsNeverSplitTheLog runs")

// A minority of the voters each have two machines, which start, crash and get old disks at random, while any link
// may be cut and any voter restarted. No two may ever commit different records, and the log must resume.
func TestTwinsNeverSplitTheLog(t *testing.T) {
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withGroup(t, 3+2*int(seed%2), func(g *group) {
				s := &twinStorm{group: g, random: rand.New(rand.NewPCG(seed, 0)), committed: map[tuple.Revision][]byte{}, read: map[*Voter]tuple.Revision{}}
				s.run()
			})
		})
	}
}

type twinStorm struct {
	*group
	random    *rand.Rand
	committed map[tuple.Revision][]byte
	// read is how far each run's records have been compared.
	read map[*Voter]tuple.Revision
}

func (s *twinStorm) run() {
	first := slices.Clone(s.hosts)
	twinned := slices.Clone(first[:len(first)/2])
	for _, h := range first[:len(first)/2] {
		twinned = append(twinned, s.addTwin(h))
	}
	copies := map[string][]*vfs.MemFS{}
	heal := func() {}
	for range 60 {
		anyone, unlucky := s.hosts[s.random.IntN(len(s.hosts))], twinned[s.random.IntN(len(twinned))]
		switch name := unlucky.member.Name; s.random.IntN(8) {
		case 0, 1:
			heal()
			heal = s.cutAtRandom()
		case 2:
			heal()
		case 3:
			s.kill(anyone)
			s.start(anyone)
		case 4:
			copies[name] = append(copies[name], unlucky.copyDisk())
		case 5:
			s.kill(unlucky)
		default:
			s.kill(unlucky)
			disks := append([]*vfs.MemFS{unlucky.disk, vfs.NewCrashableMem()}, copies[name]...)
			unlucky.disk = disks[s.random.IntN(len(disks))].CrashClone(vfs.CrashCloneCfg{})
			unlucky.skew.Store(int64(s.random.IntN(3)-1) * int64(time.Hour))
			s.start(unlucky)
		}
		time.Sleep(time.Duration(s.random.Int64N(int64(4 * time.Second))))
		s.compare()
	}
	heal()
	s.kill(twinned...)
	s.start(first[:len(first)/2]...)
	s.awaitServing(first...)
	s.write(first[0], "last")
	s.compare()
}

func (s *twinStorm) cutAtRandom() (heal func()) {
	hosts := slices.Clone(s.hosts)
	s.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	side := 1 + s.random.IntN(len(hosts)/2)
	return s.cut(hosts[:side], hosts[side+s.random.IntN(2):])
}

func (s *twinStorm) compare() {
	for _, h := range s.hosts {
		for h.Voter != nil && s.read[h.Voter] < h.Checkpoint().Revision {
			data, last, err := h.Read(s.within(time.Second), s.read[h.Voter], maxMessageBytes)
			if err != nil {
				break
			}
			records, err := change.DecodeRecords(data)
			s.must(err)
			for _, r := range records {
				encoded := change.AppendRecord(nil, &r)
				if known, seen := s.committed[r.Revision]; seen && !bytes.Equal(known, encoded) {
					s.Fatalf("%s has committed another record at revision %d", h.machine(), r.Revision)
				}
				s.committed[r.Revision] = encoded
			}
			s.read[h.Voter] = last
		}
	}
}
