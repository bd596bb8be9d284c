package fetch

import (
	"context"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/check/arena"
	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/pause"
	"quillhouse.example/pemba/internal/replica"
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
	id      uint32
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
	var scout resident.Scout
	for frame := []byte(nil); ; {
		var err error
		if frame, err = stream.RecvInto(reusable(frame)); err != nil {
			return
		}
		out.frame = append(out.frame[:0], acknowledges)
		head := f.replica.Head()
		at, view := *head, f.cache.View(head)
		for in := (reader{rest: frame}); len(in.rest) > 0; {
			for asked = asked[:0]; len(in.rest) > 0 && len(asked) < resident.ScoutBatch; {
				asked = append(asked, in.request())
				asked[len(asked)-1].announce(&scout, view.Plan)
			}
			if in.failed {
				return
			}
			scout.Run(&view, true)
			for i := range asked {
				at.Revision = min(asked[i].revision, head.Revision)
				out.answer(&asked[i], &at)
			}
		}
		out.flush()
	}
}

// responder builds response frames.
type responder struct {
	*session
	frame []byte
	bundle
	// keys, types and wantedAt name and place the lists that the bundle should have.
	wantedAt   []uint64
	keys       []list.Key
	types      []*plan.Type
	prefetcher arena.Prefetcher
}

func (out *responder) answer(a *asking, at *replica.Snapshot) {
	f := out.fetcher
	if at.SchemaRevision == a.schemaRevision {
		view := f.cache.View(at)
		if name, ok := f.resolve(a, view.Plan); ok {
			if r, ok := view.Get(name.Key()); ok {
				out.respond(a.id, &view, &name, r)
				return
			}
		}
	}
	asked := *a
	if at.SchemaRevision < a.schemaRevision || !f.replica.Routes().Serves(a.object.Slot()) || !f.queueDisk(diskJob{session: out.session, asking: &asked}) {
		out.frame = appendResponse(out.frame, a.id, bundle{})
	}
}

// announce tells a scout what answering will read. It need not be right.
func (a *asking) announce(scout *resident.Scout, p *plan.Plan) {
	switch {
	case a.side == list.Subject:
		scout.Read(list.SubjectKey(a.object))
	case int(a.index) < len(p.Types) && p.Types[a.index].Inner:
		scout.Walk(a.object)
	default:
		scout.Read(a.object)
	}
}

// resolve names the list that a request asks for, under the plan of the request's schema.
func (f *Fetcher) resolve(a *asking, p *plan.Plan) (list.Name, bool) {
	name := list.Name{Side: a.side, ID: a.object}
	switch {
	case a.side < list.Probe && int(a.index) < len(p.Types):
		name.Type = p.Types[a.index]
	case a.side == list.Probe && int(a.index) < len(p.Kinds):
		name.Kind, name.SubjectName = p.Kinds[a.index], a.subjectName
		name.Type, name.SubjectID = name.Kind.Relation.Type, ident.Of(f.replica.Cluster(), name.Kind.Subject.Name, a.subjectName)
	}
	return name, name.Type != nil
}

func (out *responder) respond(id uint32, view *resident.View, name *list.Name, r resident.Reading) {
	out.clear()
	out.add(r, 0)
	switch {
	case len(r.List) > maxListBytes:
		out.clear()
	case name.Side == list.Resource && name.Type.Inner:
		out.extend(view)
	}
	if out.frame = appendResponse(out.frame, id, out.bundle); len(out.frame) >= fullFrameBytes {
		out.flush()
	}
}

// extend adds the lists that the first leads to, level by level, so that depth costs the asker no
// further round. One that is not at hand is fetched and kept for next time.
func (out *responder) extend(view *resident.View) {
	var filter [16]uint64
	var place uint64
	out.wantedAt = append(out.wantedAt[:0], 0)
	out.keys, out.types = append(out.keys[:0], out.readings[0].Key), append(out.types[:0], nil)
	for read, expanded, bytes := 1, 0, 0; expanded < len(out.readings); {
		for ; expanded < len(out.readings); expanded++ {
			for next, id := range out.readings[expanded].List.Onward(view.Plan) {
				if place++; len(out.keys) == bundleLists {
					break
				}
				word, bit := &filter[id.Lo/64%16], uint64(1)<<(id.Lo%64)
				if *word&bit == 0 || !slices.Contains(out.keys, id) {
					*word |= bit
					out.keys, out.types = append(out.keys, id), append(out.types, next.Subject)
					out.wantedAt = append(out.wantedAt, place)
				}
			}
		}
		for view.Prefetch(&out.prefetcher, out.keys[read:]); read < len(out.keys); read++ {
			if r, ok := view.Get(out.keys[read]); !ok {
				out.fetcher.keep(&list.Name{Type: out.types[read], ID: out.keys[read]}, view)
			} else if bytes+len(r.List) <= bundleBytes {
				bytes += len(r.List)
				out.add(r, out.wantedAt[read])
			}
		}
	}
}

// keep fetches a list in the background, if it is missing at the head and there is room to keep it.
// At an older view a list may be missing for ever, and the owners of a cycle would ask each other for it without end.
func (f *Fetcher) keep(name *list.Name, asked *resident.View) {
	head := f.cache.View(f.replica.Head())
	if _, held := head.Get(name.Key()); !held && head.Plan == asked.Plan && head.Usage().CanKeep {
		f.start(name, &head, true, nil)
	}
}

// flush sends the frame. A failure closes the stream, which ends the session.
func (out *responder) flush() {
	_ = out.stream.Send(out.frame)
	out.frame = append(reusable(out.frame), follows)
}

// answerFromDisk runs on a disk reader.
func (s *session) answerFromDisk(d *diskReader, a *asking) {
	f, answer := s.fetcher, lateAnswer{id: a.id}
	at, err := f.replica.Head(), error(nil)
	if at.Revision > a.revision {
		at, err = f.replica.At(f.ctx, a.revision)
	}
	if err == nil && at.SchemaRevision == a.schemaRevision {
		answer.view = f.cache.View(at)
		if name, ok := f.resolve(a, answer.view.Plan); ok {
			if answer.reading, err = d.read(&answer.view, &name); err == nil {
				answer.name = name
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
	out := responder{session: s, frame: []byte{follows}}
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
				out.frame = appendResponse(out.frame, a.id, bundle{})
			} else {
				out.respond(a.id, &a.view, &a.name, a.reading)
			}
		}
		clear(answers)
		out.flush()
	}
}
