package fetch

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// A frame is sent once it has fullFrameBytes, and a list that no frame can hold is refused.
	fullFrameBytes = 1 << 20
	// maxLate bounds the answers from disk that wait for a peer that is not reading.
	maxLate = 2 * maxPending
	// A frame waits for up to lingerTime for its answers from disk, which saves a packet where those are quick.
	// Once that has been in vain, none does for lingerPause.
	lingerTime, lingerPause = time.Millisecond, 100 * time.Millisecond
)

// session answers one peer. Answers go back in the frame that acknowledges the request, but those that the disk is slow to give follow.
type session struct {
	fetcher *Fetcher
	stream  *mesh.Stream
	// wake is for the writer of late answers, and collected for a frame that lingers.
	wake, collected chan struct{}

	mu   sync.Mutex // Guards the rest.
	late []response
	// reading counts the plain requests that are on their way to late. While lingering is set, they do not wake the writer.
	reading   int
	lingering bool
}

func (f *Fetcher) serve(ctx context.Context, stream *mesh.Stream) {
	stream.AllowLongFrames()
	s := &session{fetcher: f, stream: stream, wake: make(chan struct{}, 1), collected: make(chan struct{}, 1)}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stream.Close()
	writer.Go(func() { s.writeLate(ctx) })

	out := responder{session: s}
	var asked []asking
	var number uint64
	for frame := []byte(nil); ; {
		var err error
		if frame, err = stream.RecvInto(reusable(frame)); err != nil {
			return
		}
		if f.noteFrame(); f.Replica.Store().IsLoaded() {
			out.frame.begin(acknowledges)
		} else {
			out.frame.begin(acknowledgesCold)
		}
		var a asking
		for in := (reader{rest: frame}); len(in.rest) > 0; {
			for asked = asked[:0]; len(in.rest) > 0 && len(asked) < Batch; number++ {
				in.request(&a)
				a.number = number
				asked = append(asked, a)
			}
			if in.failed {
				return
			}
			out.answerAll(asked)
		}
		out.linger()
		out.flush()
	}
}

// responder builds response frames.
type responder struct {
	*session
	frame responseFrame
	// at is the snapshot of the last request, or the head if that is older.
	at   *replica.Snapshot
	refs []list.Ref

	scratch store.Scratch
	// posed holds subproblems of one moment, and problems the same. They are solved together.
	posed    []*asking
	problems []subproblem.Set

	// lingers is set once the frame is to wait for the disk, and lingerAfter is when one may again.
	lingers     bool
	lingerAfter time.Time
	timer       *time.Timer
	spare       []response
}

// linger adds to the frame what the disk gives in time.
func (out *responder) linger() {
	if !out.lingers {
		return
	}
	if out.timer == nil {
		out.timer = time.NewTimer(lingerTime)
	}
	out.timer.Reset(lingerTime)
	for waits := true; waits && out.isReading(); {
		select {
		case <-out.collected:
		case <-out.timer.C:
			waits, out.lingerAfter = false, time.Now().Add(lingerPause)
		}
	}
	out.timer.Stop()
	out.addLate()
}

func (s *session) isReading() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reading > 0
}

// addLate adds the answers that have come from the disk, and ends any lingering of this frame.
func (out *responder) addLate() {
	out.mu.Lock()
	answers := out.late
	out.late, out.lingering = out.spare, out.lingering && !out.lingers
	out.mu.Unlock()
	for _, answer := range answers {
		out.add(answer)
	}
	out.spare, out.lingers = emptied(answers), false
}

func (out *responder) answerAll(asked []asking) {
	head := out.fetcher.Replica.Head()
	out.refs = out.refs[:0]
	for i := range asked {
		if a := &asked[i]; a.form < byte(list.Probe) && a.index < uint64(len(head.Plan.Types)) {
			out.refs = append(out.refs, list.RefOf(list.Side(a.form), head.Plan.Types[a.index], a.object))
		}
	}
	newest := out.fetcher.Cache.View(head)
	newest.Prefetch(out.refs)
	for i := range asked {
		if a := &asked[i]; !out.pose(a, head) {
			out.give(a, head)
		}
	}
	out.solvePosed(head)
}

// pose sets a request aside for solvePosed, if it is a subproblem that the node can read.
func (out *responder) pose(a *asking, head *replica.Snapshot) bool {
	if a.form != subproblemForm {
		return false
	}
	if len(out.posed) > 0 && out.posed[0].moment != a.moment {
		out.solvePosed(head)
	}
	view, ok := out.viewFor(a, head)
	if ok {
		_, ok = out.fetcher.resolve(a, view.Plan)
	}
	if ok {
		out.posed, out.problems = append(out.posed, a), append(out.problems, a.problem(view.Plan))
	}
	return ok
}

// solvePosed answers the subproblems that have been set aside. One that has no result is given its list.
func (out *responder) solvePosed(head *replica.Snapshot) {
	if len(out.posed) == 0 {
		return
	}
	f := out.fetcher
	view, _ := out.viewFor(out.posed[0], head)
	f.Solver.Solve(out.problems, &view, resident.Reading{}, func(i int, r subproblem.Result) {
		out.add(f.answerWith(out.posed[i], &r, view.Plan))
		out.posed[i] = nil
	})
	for _, a := range out.posed {
		if a != nil {
			out.give(a, head)
		}
	}
	out.posed, out.problems = emptied(out.posed), emptied(out.problems)
}

// viewFor returns the cache at the request's snapshot, or at the head if that is older. It fails
// unless the request's schema is the head's, and its plan this node's.
func (out *responder) viewFor(a *asking, head *replica.Snapshot) (resident.View, bool) {
	if a.schemaRevision != head.SchemaRevision {
		return resident.View{}, false
	}
	at := *head
	if a.revision < head.Revision {
		at.Revision, at.Time = a.revision, a.time
	}
	if out.at == nil || *out.at != at {
		out.at = new(at)
	}
	view := out.fetcher.Cache.View(out.at)
	return view, view.Plan.Fingerprint == a.fingerprint
}

// give answers from memory, or leaves the request to the disk, or refuses it.
func (out *responder) give(a *asking, head *replica.Snapshot) {
	f := out.fetcher
	if view, ok := out.viewFor(a, head); ok && a.form != wideForm {
		if name, ok := f.resolve(a, view.Plan); ok && out.giveList(a, &name, &view) {
			return
		}
	}
	if head.SchemaRevision < a.schemaRevision || !f.Replica.Routes().Serves(a.object.Slot()) {
		out.add(response{number: a.number})
		return
	}
	job := &peerRead{session: out.session, asking: *a}
	if !a.costly {
		out.lingers = out.lingers || time.Now().After(out.lingerAfter)
		out.mu.Lock()
		out.reading, out.lingering = out.reading+1, out.lingers
		out.mu.Unlock()
	}
	f.queueDisk(job)
}

// problem is for a subproblem that has been resolved under the plan.
func (a *asking) problem(p *plan.Plan) subproblem.Set {
	return subproblem.Set{ID: a.object, Relation: p.Relations[a.index]}
}

// answerWith gives a result, or names the home that can go further.
func (f *Fetcher) answerWith(a *asking, r *subproblem.Result, p *plan.Plan) response {
	answer := a.answer(resident.Reading{List: r.Body, From: r.From, Through: r.Through})
	answer.instead = solved
	if home, ok := f.HomeOf(a.object); ok && r.IsOpenUnion(p) {
		answer.instead, answer.list = referred, le.AppendUint16(nil, uint16(home))
	}
	f.solved.Add(1)
	return answer
}

func (out *responder) giveList(a *asking, name *list.Name, view *resident.View) bool {
	r, ok := out.find(name, view)
	if ok {
		out.add(a.answer(r))
	}
	return ok
}

// find looks in memory. A panic only leaves the request to the disk, which refuses it.
func (out *responder) find(name *list.Name, view *resident.View) (resident.Reading, bool) {
	defer fault.Contain(new(error))
	out.scratch.Reset()
	return view.Find(name, &out.scratch)
}

// resolve names the list that a request asks for, under the plan of the request's schema.
func (f *Fetcher) resolve(a *asking, p *plan.Plan) (list.Name, bool) {
	name := list.Name{Side: list.Side(a.form), ID: a.object}
	switch {
	case a.form == subproblemForm && a.index < uint64(len(p.Relations)) && p.Relations[a.index].Type.Inner:
		name.Side, name.Type = list.Resource, p.Relations[a.index].Type
	case a.form == wideForm && a.index < uint64(len(p.Types)):
		name.Side, name.Type, name.Widening = list.Subject, p.Types[a.index], a.widening
	case name.Side < list.Probe && a.index < uint64(len(p.Types)):
		name.Type = p.Types[a.index]
	case name.Side == list.Probe && a.index < uint64(len(p.Kinds)):
		name.Kind, name.SubjectName = p.Kinds[a.index], a.subjectName
		name.Type, name.SubjectID = name.Kind.Relation.Type, ident.Of(f.Replica.Cluster(), name.Kind.Subject.Name, a.subjectName)
	}
	return name, name.Type != nil
}

func (a *asking) answer(r resident.Reading) response {
	return response{number: a.number, given: true, list: r.List, lag: a.revision - r.Through, age: r.Through - r.From}
}

// add refuses a list that no frame can hold.
func (out *responder) add(r response) {
	r.given = r.given && len(r.list) <= out.stream.FrameLimit()-2*fullFrameBytes
	if out.frame.add(&r); len(out.frame.bytes) >= fullFrameBytes {
		out.flush()
	}
}

// flush sends the frame. A failure closes the stream, which ends the session.
func (out *responder) flush() {
	_ = out.stream.Send(out.frame.bytes)
	out.frame.begin(follows)
}

// peerRead is a peer's request for what is not in memory.
type peerRead struct {
	*session
	asking
}

func (p *peerRead) run(d *diskReader) bool {
	answer, isLong := p.read(d)
	if !isLong {
		p.reply(answer)
	}
	return !isLong
}

// addToBatch goes by the head. A job that is then answered at an earlier snapshot nearly always needs the same blocks.
func (p *peerRead) addToBatch(d *diskReader) bool {
	view := p.fetcher.Cache.View(p.fetcher.Replica.Head())
	name, ok := p.fetcher.resolve(&p.asking, view.Plan)
	return ok && d.addToBatch(&view, &name)
}

func (p *peerRead) refuse(*Fetcher) { p.reply(response{number: p.number}) }

func (p *peerRead) isCostly() bool { return p.costly }

func (p *peerRead) read(d *diskReader) (_ response, isLong bool) {
	f, refusal := p.fetcher, response{number: p.number}
	at, err := f.Replica.Head(), error(nil)
	if at.Revision > p.revision {
		at, err = f.Replica.Kept(f.ctx, p.revision)
	}
	if err != nil || at.SchemaRevision != p.schemaRevision || at.Plan.Fingerprint != p.fingerprint {
		return refusal, false
	}
	view := f.Cache.View(at)
	name, ok := f.resolve(&p.asking, view.Plan)
	if !ok {
		return refusal, false
	}
	r, err := d.read(&view, &name)
	if err != nil {
		return refusal, errors.Is(err, errLong)
	}
	if name.Widening == 0 && f.Cache.Admits(&name) {
		view.Adopt(r)
	}
	answer := p.answer(r)
	if p.form == subproblemForm {
		f.Solver.Solve([]subproblem.Set{p.problem(view.Plan)}, &view, r, func(_ int, result subproblem.Result) {
			answer = f.answerWith(&p.asking, &result, view.Plan)
			answer.list = slices.Clone(answer.list)
		})
	}
	return answer, false
}

func (p *peerRead) reply(answer response) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.late = append(p.late, answer)
	if !p.costly {
		p.reading--
	}
	switch {
	case len(p.late) > maxLate:
		p.stream.Close()
	case !p.lingering:
		pause.Wake(p.wake)
	case p.reading == 0:
		pause.Wake(p.collected)
	}
}

func (s *session) writeLate(ctx context.Context) {
	out := responder{session: s}
	out.frame.begin(follows)
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		out.addLate()
		out.flush()
		pause.For(ctx, gatherTime) // Reads end one by one, and a packet for each would cost more than they did.
	}
}
