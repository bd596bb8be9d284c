package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/placement"
)

type processes = []*testcluster.Process

// A fault begins when it is called, and ends when what it returns is.
type fault struct {
	name  string
	begin func(*world) (end func())
	// gentle is set if the fault stops no process, so that it can overlap any other.
	gentle bool
}

var faults = []fault{
	{"power cut to a few", (*world).crashSome, false},
	{"partition", (*world).partition, true},
	{"forgetful voter", (*world).forgetfulVoter, false},
	{"lag", (*world).lag, true},

	{"two regions destroyed", (*world).destroyTwoRegions, false},
	{"clock jump", (*world).jumpClock, true},
	{"leader cut off with its region", (*world).isolateLeadersRegion, true},
	{"import", (*world).importUnderFire, false},

	{"power cut to all", (*world).crashAll, false},
	{"stall", (*world).stall, true},
	{"empty or old disks", (*world).loseDisks, false},
	{"one-way cuts", (*world).cutOneWay, true},

	{"leader killed", (*world).crashLeader, false},
	{"full disk", (*world).fillDisk, false},
	{"nodes cut from each other", (*world).cutNodes, false},
	{"a node joins", (*world).addNode, false},
}

// runFaults runs a seed's faults in turn. The first four seeds share the list between them, and later ones
// draw from it and overlap what they draw.
func (w *world) runFaults(list []fault, perSeed int) {
	listed := int(w.seed) < len(list)/perSeed
	combines := !listed && len(w.Voters) > 1 // No fault is gentle to a lone voter.
	for i, drawn := range w.random.Perm(len(list))[:perSeed] {
		f := list[drawn]
		if listed {
			f = list[int(w.seed)*perSeed+i]
		}
		w.wait(500*time.Millisecond, 3*time.Second)
		w.note("%s", f.name)
		ends := []func(){f.begin(w)}
		if extra := pick(w.random, faults...); combines && extra.gentle && extra.name != f.name {
			w.wait(0, 2*time.Second)
			w.note("also %s", extra.name)
			ends = append(ends, extra.begin(w))
		}
		w.wait(time.Second, 10*time.Second)
		w.random.Shuffle(len(ends), func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
		for _, end := range ends {
			end()
			w.note("a fault ends")
			w.wait(0, 2*time.Second)
		}
	}
}

func (w *world) wait(least, most time.Duration) { time.Sleep(between(w.random, least, most)) }

// settle waits until every voter has recovered and every node holds its slots. Faults that lose disks
// start with it, since the promises cover the loss of two regions' data but not of a third's.
func (w *world) settle() {
	w.Helper()
	for _, p := range w.Voters {
		w.Await(p.Name+" to recover", func() bool { return p.Voter.Log.Status().Serving })
	}
	w.AwaitSettled()
}

func (w *world) leader() *testcluster.Process {
	for _, p := range w.Voters {
		if p.Running() && p.Voter.Log.Status().Leader == p.AsVoter.Name {
			return p
		}
	}
	return w.Voters[0]
}

func (w *world) some(n int, among processes) (chosen processes) {
	for _, i := range w.random.Perm(len(among))[:n] {
		chosen = append(chosen, among[i])
	}
	return chosen
}

func without(all, these processes) processes {
	return slices.DeleteFunc(slices.Clone(all), func(p *testcluster.Process) bool { return slices.Contains(these, p) })
}

// regionsOf returns every process in the regions of the given ones.
func (w *world) regionsOf(these ...*testcluster.Process) processes {
	return slices.DeleteFunc(w.Processes(), func(p *testcluster.Process) bool {
		return !slices.ContainsFunc(these, func(other *testcluster.Process) bool { return other.Region == p.Region })
	})
}

func names(these processes) (list []string) {
	for _, p := range these {
		list = append(list, p.Name)
	}
	return list
}

// crash cuts the power of processes, and returns what starts them again, one by one.
func (w *world) crash(these ...*testcluster.Process) (restart func()) {
	w.note("crash %v", names(these))
	for _, p := range these {
		if p.Node != nil && p.Node.Err() != nil && w.fullDisk.Load() == nil || p.Voter != nil && p.Voter.Err() != nil {
			w.Errorf("%s had failed by itself", p.Name)
		}
		p.Crash()
		w.noteCrash(p)
	}
	return func() {
		for _, p := range w.some(len(these), these) {
			w.wait(0, 2*time.Second/time.Duration(len(these)))
			if p.Start(); p.Voter != nil {
				w.log.follow(p)
			}
			w.noteStart(p)
		}
	}
}

// links applies a change to every link from one set of processes to another.
func links(from, to processes, change func(from, to *testcluster.Process)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				change(a, b)
			}
		}
	}
}

func (w *world) cutFrom(from, to processes) (heal func()) {
	links(from, to, func(a, b *testcluster.Process) { w.Network.Cut(a.Name, b.Name) })
	fewer := slices.MinFunc([]processes{from, to}, func(a, b processes) int { return len(a) - len(b) })
	return both(w.disturb(fewer...), func() { links(from, to, func(a, b *testcluster.Process) { w.Network.Heal(a.Name, b.Name) }) })
}

// isolate cuts some processes from the rest. Clients still reach them all.
func (w *world) isolate(side processes) (heal func()) {
	w.note("isolate %v", names(side))
	rest := without(w.Processes(), side)
	return both(w.cutFrom(side, rest), w.cutFrom(rest, side))
}

func both(first, second func()) func() {
	return func() {
		first()
		second()
	}
}

func (w *world) crashSome() func() { return w.crash(w.some(1+w.random.IntN(6), w.Processes())...) }

func (w *world) crashAll() func() { return w.crash(w.Processes()...) }

// crashLeader requires, of a healthy cluster, that writes resume within 3 s and that no plain check is refused.
func (w *world) crashLeader() func() {
	w.settle()
	time.Sleep(maxStaleness)
	client, began := pick(w.random, w.clients...), time.Now()
	restart := w.crash(w.leader())
	if err := w.writeSchema(client, 1<<28); err != nil || time.Since(began) > 3*time.Second {
		w.Errorf("a write took %v after the leader was killed (%v)", time.Since(began), err)
	}
	time.Sleep(maxStaleness)
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	for _, op := range w.record.checks {
		if op.consistency == nil && op.err != nil && op.sent.After(began) {
			w.Errorf("%s refused a check at %s, after the leader was killed: %v", op.node, w.clock(op.sent), op.err)
		}
	}
	return restart
}

func (w *world) partition() func() {
	return w.isolate(w.regionsOf(w.some(1+w.random.IntN(2), w.Voters)...))
}

func (w *world) isolateLeadersRegion() func() { return w.isolate(w.regionsOf(w.leader())) }

// stall is as near to a pause as one process can come: nothing is sent or lost, but timers run on.
func (w *world) stall() func() {
	heal := w.isolate(processes{pick(w.random, w.leader(), pick(w.random, w.Voters...), pick(w.random, w.Nodes...))})
	time.Sleep(maxStaleness)
	return heal
}

func (w *world) cutOneWay() func() {
	side := pick(w.random, processes{w.leader()}, w.regionsOf(pick(w.random, w.Voters...)), w.some(4, w.Processes()))
	rest := without(w.Processes(), side)
	if w.random.IntN(2) == 0 {
		w.note("nothing reaches %v", names(side))
		return w.cutFrom(rest, side)
	}
	w.note("nothing leaves %v", names(side))
	return w.cutFrom(side, rest)
}

// cutNodes leaves half of the nodes with the log but no peers. Some have just restarted, so they have no copies
// either, and their subproblems fail.
func (w *world) cutNodes() func() {
	alone := w.some(len(w.Nodes)/2, w.Nodes)
	w.note("no peers for %v", names(alone))
	heal := both(w.cutFrom(alone, w.Nodes), w.cutFrom(w.Nodes, alone))
	w.crash(alone[:len(alone)/2]...)()
	time.Sleep(maxStaleness)
	return heal
}

func (w *world) lag() func() {
	slow := w.some(5, w.Processes())
	w.note("300 ms more to reach %v", names(slow))
	delay := func(extra time.Duration) {
		links(w.Processes(), slow, func(a, b *testcluster.Process) {
			w.Network.Delay(a.Name, b.Name, netem.RoundTrip(a.Region, b.Region)/2+extra)
		})
	}
	delay(300 * time.Millisecond)
	return both(w.disturb(slow...), func() { delay(0) })
}

func (w *world) jumpClock() func() {
	if w.clocks != nil {
		w.upsetClocks(w.anyMinority())
		return func() {}
	}
	p, by := pick(w.random, w.leader(), pick(w.random, w.Voters...)), pick(w.random, time.Hour, -time.Hour, 10*time.Second)
	w.note("%s is off by %v", p.Name, by)
	p.Skew.Store(int64(by))
	// The others go by its last report for a while, and only one clock may be wrong at a time.
	return both(func() { p.Skew.Store(0) }, func() { time.Sleep(3 * time.Second) })
}

// loseDisks brings back the voter and a node of up to two regions with disks that are empty, or some seconds old.
func (w *world) loseDisks() func() {
	w.settle()
	var victims processes
	for _, v := range w.some(1+w.random.IntN(2), w.Voters) {
		victims = append(victims, v, pick(w.random, w.regionsOf(v)[1:]...))
	}
	disks := make([]*vfs.MemFS, len(victims))
	for i, p := range victims {
		disks[i] = pick(w.random, p.CopyDisk(), vfs.NewCrashableMem())
	}
	w.wait(0, 8*time.Second)
	restart := w.crash(victims...)
	for i, p := range victims {
		p.Disk = disks[i]
	}
	return restart
}

// forgetfulVoter commits writes on three voters, makes one of them forget, and leaves it with the two that never had them.
func (w *world) forgetfulVoter() func() {
	w.settle()
	others := w.some(4, without(w.Voters, processes{w.leader()}))
	forgetful, ignorant := others[0], others[1:3]
	disk := pick(w.random, forgetful.CopyDisk(), vfs.NewCrashableMem())
	heal := w.isolate(ignorant)
	w.wait(2*time.Second, 3*time.Second)
	restart := w.crash(forgetful)
	forgetful.Disk = disk
	heal = both(w.isolate(w.regionsOf(without(w.Voters, others[:3])...)), heal)
	links(others[:3], others[:3], func(a, b *testcluster.Process) { w.Network.Heal(a.Name, b.Name) })
	restart()
	time.Sleep(3 * time.Second)
	return heal
}

// destroyTwoRegions waits for the log to be trimmed, so that only the other regions' nodes have the early writes.
func (w *world) destroyTwoRegions() func() {
	w.settle()
	w.AwaitTrimmed(w.log.last())
	lost := w.regionsOf(w.leader(), pick(w.random, without(w.Voters, processes{w.leader()})...))
	restart := w.crash(lost...)
	for _, p := range lost {
		p.Disk = vfs.NewCrashableMem()
	}
	time.Sleep(3 * time.Second)
	survivor := pick(w.random, without(w.Nodes, lost)...)
	if err := w.writeSchema(survivor.Client(), 1<<29); err != nil {
		w.Errorf("3 s after two regions were lost, a write through %s failed: %v", survivor.Name, err)
	}
	return restart
}

func (w *world) fillDisk() func() {
	p := pick(w.random, w.Nodes...)
	defer w.disturb(p)()
	w.fullDisk.Store(&p.Name)
	w.Await(p.Name+" to stop for its full disk", func() bool { return p.Node.Err() != nil })
	restart := w.crash(p)
	w.fullDisk.Store(nil)
	return restart
}

// importUnderFire crashes processes while a bulk import is being staged or committed.
func (w *world) importUnderFire() func() {
	var importing sync.WaitGroup
	client := pick(w.random, w.clients...)
	importing.Go(func() { w.importDocuments(client) })
	w.wait(0, 1500*time.Millisecond)
	return both(w.crashSome(), importing.Wait)
}

// addNode moves slots, with a power cut in their region while they move.
func (w *world) addNode() func() {
	v := pick(w.random, w.Voters...)
	p := w.AddNode(v.Region+"-new", v.Region, placement.AnyCell)
	w.wait(0, 5*time.Second)
	return w.crash(w.some(1, w.regionsOf(p))...)
}
