package fetch

import (
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/arena"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// A list that others lead to comes with those that it leads to, within these bounds.
	bundleLists = 250
	bundleBytes = 32 << 10
	// A frame is sent once it has fullFrameBytes, and a list that no frame can hold is refused.
	fullFrameBytes = 1 << 20
	maxListBytes   = mesh.MaxFrameBytes - 2*fullFrameBytes
	// maxLate bounds the answers from disk that wait for a peer that is not reading.
	maxLate = 2 * maxPending
)

// session answers one peer. Lists in memory go back in the frame that acknowledges the request;
// those from disk follow.
type session struct {
	fetcher *Fetcher
	stream  *mesh.Stream
	wake    chan struct{}

	mu   sync.Mutex // Guards late.
	late []lateAnswer
}

// lateAnswer has a nil type if it is a refusal.
type lateAnswer struct {
	asking  *asking
	view    resident.View
	name    list.Name
	reading resident.Reading
}

func (f *Fetcher) serve(ctx context.Context, stream *mesh.Stream) {
	s := &session{fetcher: f, stream: stream, wake: make(chan struct{}, 1)}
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
		if f.debuted.Load() {
			out.frame.begin(acknowledges)
		} else {
			out.frame.begin(acknowledgesCold)
		}
		var a asking
		for in := (reader{rest: frame}); len(in.rest) > 0; {
			for asked = asked[:0]; len(in.rest) > 0 && len(asked) < resident.ScoutBatch; number++ {
				in.request(&a)
				a.number = number
				asked = append(asked, a)
			}
			if in.failed {
				return
			}
			out.answerAll(asked)
		}
		out.flush()
	}
}

// responder builds response frames.
type responder struct {
	*session
	frame responseFrame
	response
	scout resident.Scout
	// at is the snapshot of the last request, or the head if that is older.
	at *replica.Snapshot
	// posed holds a batch's questions, and posedBy their requests.
	posed   []Posed
	posedBy []*asking
	// refs, types and wantedAt name and place the lists that the response should have.
	wantedAt   []uint64
	refs       []list.Ref
	types      []*plan.Type
	prefetcher arena.Prefetcher
	scratch    store.Scratch
}

// answerAll answers the questions that it can, and gives lists for all other requests.
func (out *responder) answerAll(asked []asking) {
	f := out.fetcher
	head := f.replica.Head()
	newest := f.cache.View(head)
	for i := range asked {
		asked[i].announce(&out.scout, newest.Plan)
	}
	out.scout.Run(&newest, true)
	out.posed, out.posedBy = out.posed[:0], out.posedBy[:0]
	for i := range asked {
		if a := &asked[i]; !out.pose(a, head) {
			out.give(a, head)
		}
	}
	f.decide(out.posed)
	for i, a := range out.posedBy {
		switch {
		case !out.posed[i].Decided:
			out.give(a, head)
		case out.posed[i].Holds:
			out.say(a, holds)
		default:
			out.say(a, doesNotHold)
		}
	}
	clear(out.posed) // Their views would keep a generation of the cache alive.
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
	view := out.fetcher.cache.View(out.at)
	return view, view.Plan.Fingerprint == a.fingerprint
}

// pose queues a question, and reports whether it did. Unlike a list, an answer cannot be brought
// up to date, so it must be given at exactly the revision that is wanted.
func (out *responder) pose(a *asking, head *replica.Snapshot) bool {
	if a.form != questionForm {
		return false
	}
	view, ok := out.viewFor(a, head)
	if !ok || view.Revision != a.revision || a.index >= uint64(len(view.Plan.Relations)) || a.subjectType >= uint64(len(view.Plan.Types)) {
		return false
	}
	question := list.Question{Relation: view.Plan.Relations[a.index], SubjectType: view.Plan.Types[a.subjectType], Subject: a.subject, Held: a.held}
	out.posed, out.posedBy = append(out.posed, Posed{View: view, Resource: a.object, Question: question}), append(out.posedBy, a)
	return true
}

// give answers with lists from memory, or leaves the request to the disk, or refuses it.
func (out *responder) give(a *asking, head *replica.Snapshot) {
	f := out.fetcher
	if view, ok := out.viewFor(a, head); ok {
		if name, ok := f.resolve(a, view.Plan); ok {
			out.scratch.Reset()
			if r, ok := view.Find(&name, &out.scratch); ok {
				out.respond(a, &view, &name, r)
				return
			}
		}
	}
	if head.SchemaRevision < a.schemaRevision || !f.replica.Routes().Serves(a.object.Slot()) || !f.queueDisk(diskJob{session: out.session, asking: new(*a)}) {
		out.say(a, refused)
	}
}

// announce tells a scout what giving a list will read. It need not be right.
func (a *asking) announce(scout *resident.Scout, p *plan.Plan) {
	if a.form >= byte(list.Probe) || a.index >= uint64(len(p.Types)) {
		return
	}
	if ref := list.RefOf(list.Side(a.form), p.Types[a.index], a.object); ref.Side() == list.Resource && p.Types[a.index].Inner {
		scout.Walk(ref)
	} else {
		scout.Read(ref)
	}
}

// resolve names the list that a request asks for, or that a question is about, under the plan of the request's schema.
func (f *Fetcher) resolve(a *asking, p *plan.Plan) (list.Name, bool) {
	name := list.Name{Side: list.Side(a.form), ID: a.object}
	switch {
	case a.form == questionForm && a.index < uint64(len(p.Relations)):
		name.Side, name.Type = list.Resource, p.Relations[a.index].Type
	case name.Side < list.Probe && a.index < uint64(len(p.Types)):
		name.Type = p.Types[a.index]
	case name.Side == list.Probe && a.index < uint64(len(p.Kinds)):
		name.Kind, name.SubjectName = p.Kinds[a.index], a.subjectName
		name.Type, name.SubjectID = name.Kind.Relation.Type, ident.Of(f.replica.Cluster(), name.Kind.Subject.Name, a.subjectName)
	}
	return name, name.Type != nil
}

// say gives a response that has no lists.
func (out *responder) say(a *asking, form byte) {
	out.begin(a.number, form)
	out.frame.add(&out.response)
}

func (out *responder) respond(a *asking, view *resident.View, name *list.Name, r resident.Reading) {
	if len(r.List) > maxListBytes {
		out.say(a, refused)
		return
	}
	out.begin(a.number, lists)
	out.lag = a.revision - r.Through
	out.add(r.List, r.Through-r.From, 0)
	if name.Side == list.Resource && name.Type.Inner {
		out.extend(view, name.Ref())
	}
	if out.frame.add(&out.response); len(out.frame.bytes) >= fullFrameBytes {
		out.flush()
	}
}

// extend adds the lists that the first leads to, level by level, so that depth costs the asker no
// further round. One that is not at hand is fetched and kept for next time.
func (out *responder) extend(view *resident.View, first list.Ref) {
	var filter [16]uint64
	var place uint64
	out.wantedAt = append(out.wantedAt[:0], 0)
	out.refs, out.types = append(out.refs[:0], first), append(out.types[:0], nil)
	for read, expanded, bytes := 1, 0, 0; expanded < len(out.readings); {
		for ; expanded < len(out.readings); expanded++ {
			for next, id := range out.readings[expanded].List.Onward(view.Plan) {
				if place++; len(out.refs) == bundleLists {
					break
				}
				word, bit := &filter[id.Lo/64%16], uint64(1)<<(id.Lo%64)
				if ref := list.RefOf(list.Resource, next.Subject, id); *word&bit == 0 || !slices.Contains(out.refs, ref) {
					*word |= bit
					out.refs, out.types = append(out.refs, ref), append(out.types, next.Subject)
					out.wantedAt = append(out.wantedAt, place)
				}
			}
		}
		for view.Prefetch(&out.prefetcher, out.refs[read:]); read < len(out.refs); read++ {
			if r, ok := view.Get(out.refs[read], &out.scratch); !ok {
				out.fetcher.keep(&list.Name{Type: out.types[read], ID: out.refs[read].ID}, view)
			} else if bytes+len(r.List) <= bundleBytes {
				bytes += len(r.List)
				out.add(r.List, r.Through-r.From, out.wantedAt[read])
			}
		}
	}
}

// keep fetches a list in the background, if it is missing at the head and there is room to keep it.
// At an older view a list may be missing for ever, and the owners of a cycle would ask each other for it without end.
func (f *Fetcher) keep(name *list.Name, asked *resident.View) {
	head := f.cache.View(f.replica.Head())
	if head.Plan != asked.Plan {
		return
	}
	if _, held := head.Get(name.Ref(), new(store.Scratch)); !held && head.CanKeep() {
		f.start(name, &head, kept, nil)
		f.Flush()
	}
}

// flush sends the frame. A failure closes the stream, which ends the session.
func (out *responder) flush() {
	_ = out.stream.Send(out.frame.bytes)
	out.frame.begin(follows)
}

// answerFromDisk runs on a disk reader.
func (s *session) answerFromDisk(d *diskReader, a *asking) {
	f, answer := s.fetcher, lateAnswer{asking: a}
	at, err := f.replica.Head(), error(nil)
	if at.Revision > a.revision {
		at, err = f.replica.At(f.ctx, a.revision)
	}
	if err == nil && at.SchemaRevision == a.schemaRevision {
		answer.view = f.cache.View(at)
		if name, ok := f.resolve(a, answer.view.Plan); ok && answer.view.Plan.Fingerprint == a.fingerprint {
			if answer.reading, err = d.read(&answer.view, &name); err == nil {
				if answer.name = name; f.cache.Admits(name.Key()) {
					answer.view.Adopt(false, answer.reading)
				}
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.late = append(s.late, answer); len(s.late) > maxLate {
		s.stream.Close()
	}
	pause.Wake(s.wake)
}

func (s *session) writeLate(ctx context.Context) {
	out := responder{session: s}
	out.frame.begin(follows)
	var answers []lateAnswer
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		answers, s.late = s.late, answers[:0]
		s.mu.Unlock()
		for i := range answers {
			if a := &answers[i]; a.name.Type == nil {
				out.say(a.asking, refused)
			} else {
				out.scratch.Reset()
				out.respond(a.asking, &a.view, &a.name, a.reading)
			}
		}
		clear(answers)
		out.flush()
	}
}
