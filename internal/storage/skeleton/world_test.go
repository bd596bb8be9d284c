package skeleton_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// world plays a node's log and its peers for one keeper, inside a synctest bubble.
type world struct {
	*testing.T
	*skeleton.Keeper
	config  skeleton.Config
	stop    func()
	cluster ident.Cluster
	history *reference.History
	head    *snapshot
	// linkBytes, unless it is zero, gives the graphs of later keepers all numbers, and links of that width.
	linkBytes int
	// log holds each record, and imports each one's rows, by revision or by its one part.
	log, imports sync.Map
	// From forkedAt on, unless that is zero, the revisions are of another history than they were.
	forkedAt tuple.Revision
	// The revisions before oldest cannot be identified.
	oldest tuple.Revision
	// While stalled is set the owners do not answer, and while stallImports is, not about imports. While broken is, they fail.
	stalled, stallImports, broken atomic.Bool
	// While stallSubjects is set, they do not answer about the kinds that only subjects hold.
	stallSubjects atomic.Bool
	// While busy is set, background work gets no time.
	busy atomic.Bool
	// While slow is set, each of its steps takes a second.
	slow atomic.Bool
	// onReserve, unless it is nil, is called by the writer in the midst of its steps.
	onReserve atomic.Pointer[func()]
	// reservedBytes is what the keeper last said that it takes.
	guaranteesHealing atomic.Bool
	reservedBytes     atomic.Int64
	// fills counts the tables of inner objects that have been asked for.
	fills       atomic.Int32
	pass        eval.Pass
	evaluator   batch.Evaluator
	subjectRoom atomic.Int64
	// gets counts the lists of inner objects that passes have read.
	gets int
	// subjectLimit is the longest run that a subject's list keeps.
	subjectLimit int
	// retained names the kinds that the next schemas retain.
	retained []string
	// numberedClimbs counts those beyond groups, of the passes that had their subjects in the graph.
	numberedClimbs atomic.Int64
}

// snapshot has all the lists of one revision.
type snapshot struct {
	*replica.Snapshot
	lists map[list.Key]list.List
}

func newWorld(t *testing.T, maxBytes int) *world {
	return newLimitedWorld(t, skeleton.Config{MaxBytes: maxBytes})
}

func newLimitedWorld(t *testing.T, limits skeleton.Config) *world {
	w := &world{T: t, cluster: ident.Cluster{HashKey: [16]byte{1}}, history: reference.New(), subjectLimit: math.MaxInt}
	w.head = &snapshot{Snapshot: &replica.Snapshot{Revision: 1, Plan: plan.Compile(nil), Format: format.Newest}}
	w.config = limits
	w.subjectRoom.Store(roomy)
	w.start()
	t.Cleanup(func() {
		synctest.Wait()
		if pins := w.Pins(); pins != 0 {
			t.Errorf("%d readers have not released the graph", pins)
		}
		if w.stop(); w.ChargedBytes() != 0 {
			t.Errorf("%d bytes are still charged", w.ChargedBytes())
		}
	})
	return w
}

// start runs a new keeper, until stop is called.
func (w *world) start() { w.startAt(nil) }

// startAt is start. With an opening, the keeper has not been told of the log yet.
func (w *world) startAt(opening *replica.Opening) {
	c := w.config
	c.Opening = opening
	c.Source, c.SubjectRoom = w, func() (int, int) { return 1, int(w.subjectRoom.Load()) }
	c.Reserve, c.Pacer, c.Logger = w.reserve, func() func() { return w.pace }, slog.New(slog.DiscardHandler)
	c.Healer = func() func() { return w.heal }
	k := skeleton.NewKeeper(c)
	k.PauseFloodsWith(w.heal)
	if w.linkBytes > 0 {
		k.Widen(w.linkBytes)
	}
	k.LimitPieces(pieceBytes)
	if opening == nil {
		k.Reset(w.head.Snapshot)
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(w.Context())
	running.Go(func() { k.Run(ctx) })
	w.Keeper, w.stop = k, func() { cancel(); running.Wait() }
	synctest.Wait()
}

func (w *world) Identify(_ context.Context, revision tuple.Revision) (string, error) {
	if revision < w.oldest {
		return "", errors.New("the revision has left the history")
	}
	return fmt.Sprint(revision, w.forkedAt != 0 && revision >= w.forkedAt), nil
}

func (w *world) Replay(_ context.Context, after tuple.Revision, through *replica.Snapshot, visit func(*list.Resolved) error) error {
	for revision := after + 1; revision <= through.Revision; revision++ {
		record, isKept := w.log.Load(revision)
		if !isKept {
			return errors.New("the log has been trimmed")
		}
		if err := visit(new(list.Resolve(record.(*change.Record), through.Plan, &w.cluster, nil))); err != nil {
			return err
		}
		w.pace()
	}
	return nil
}

func (w *world) Cluster() *ident.Cluster   { return &w.cluster }
func (w *world) Pin(tuple.Revision) func() { return func() {} }

func (w *world) reserve(sizeBytes int) {
	w.reservedBytes.Store(int64(sizeBytes))
	if call := w.onReserve.Load(); call != nil {
		(*call)()
	}
}

func (w *world) pace() {
	if w.slow.Load() {
		time.Sleep(time.Second)
	}
	for w.busy.Load() && w.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}

// heal holds up work as pace does, so that tests can interleave it, unless it has its guarantee.
func (w *world) heal() {
	if !w.guaranteesHealing.Load() {
		w.pace()
	}
}

func (w *world) answer(ctx context.Context, isImport bool) error {
	for (w.stalled.Load() || isImport && w.stallImports.Load()) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if w.broken.Load() {
		return errors.New("no owner answers")
	}
	return ctx.Err()
}

func (w *world) EachEdge(ctx context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	var tuples []tuple.Tuple
	rows, _ := w.imports.Load(q.Revision)
	if q.Staged != nil {
		rows, _ = w.imports.Load(q.Staged[0])
	}
	if q.Imported || q.Staged != nil {
		for _, u := range rows.([]tuple.Update) {
			if u.Delete {
				u.Expires = 1
			}
			tuples = append(tuples, u.Tuple)
		}
	} else {
		if q.Kinds[0].Walked {
			w.fills.Add(1)
		}
		tuples = w.history.Tuples(q.Revision, 0)
	}
	var edges []list.Edge
	for _, t := range tuples {
		for _, kind := range q.Kinds {
			if kind.Filter().Matches(t.Key) && kind.Wildcard == (t.Subject.ID == tuple.Wildcard) {
				edges = append(edges, list.Edge{Kind: kind, Resource: w.cluster.Of(t.Resource), Subject: w.cluster.Of(t.Subject.Object), Payload: t.Payload})
			}
		}
	}
	for !q.Kinds[0].Walked && w.stallSubjects.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	err := w.answer(ctx, q.Imported)
	for page := range slices.Chunk(edges, 1+len(edges)/7) {
		if err == nil {
			err = visit(page)
		}
	}
	return err
}

// commit appends a record whose updates, or new schema, the history already has.
func (w *world) commit(body change.Body, updates []tuple.Update, next *schema.Schema) *snapshot {
	before := w.head
	w.head = &snapshot{Snapshot: new(*before.Snapshot), lists: maps.Clone(before.lists)}
	s := w.head
	s.Revision, s.Time = s.Revision+1, tuple.TimeOf(time.Now())
	if w.history.Apply(s.Revision, updates); next != nil {
		w.history.SetSchema(s.Revision, next)
		s.Schema, s.SchemaRevision, s.Plan, s.lists, updates = next, s.Revision, w.compile(next), map[list.Key]list.List{}, nil
		for _, t := range w.history.Tuples(s.Revision, 0) {
			updates = append(updates, tuple.Update{Tuple: t})
		}
	}
	edits := map[list.Key][]list.Edit{}
	for i := range updates {
		c, allowed := list.ChangeOf(&updates[i], s.Plan, &w.cluster)
		for _, side := range []list.Side{list.Resource, list.Subject, list.Probe} {
			if allowed && side.Holds(c.Kind) {
				key, e := c.Edit(side, list.Limits{Resource: math.MaxInt, Subject: w.subjectLimit})
				edits[key] = append(edits[key], e)
			}
		}
	}
	for key := range edits {
		s.lists[key] = list.Apply(nil, s.lists[key], edits[key])
	}
	record := &change.Record{Revision: s.Revision, Time: s.Time, Body: body}
	w.log.Store(s.Revision, record)
	w.Apply([]list.Resolved{list.Resolve(record, before.Plan, &w.cluster, nil)}, s.Snapshot)
	if freesUnderReaders {
		w.FreeUnderReaders()
	}
	return s
}

func (w *world) compile(s *schema.Schema) *plan.Plan {
	if w.retained == nil {
		return plan.Compile(s)
	}
	return must.Get(plan.Load(change.MarkSchema(change.WithRetained(s.Text, w.retained), format.Newest)))
}

func (w *world) write(updates []tuple.Update) *snapshot {
	return w.commit(change.Body{Kind: change.Write, Updates: updates}, updates, nil)
}

func (w *world) importRows(updates []tuple.Update) *snapshot {
	w.imports.Store(w.head.Revision+1, updates)
	return w.commit(change.Body{Kind: change.Import}, updates, nil)
}

func (w *world) setSchema(text string) *snapshot {
	s, err := schema.Compile(text)
	if err != nil {
		w.Fatal(err)
	}
	return w.commit(change.Body{Kind: change.Schema}, nil, s)
}

func query(text string) reference.Query {
	k := tuple.MustParse(text).Key
	return reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject}
}

// source gives a pass every list of a snapshot.
type source struct {
	*snapshot
	innerGets *int
}

func (s source) Probe(name list.Name) (list.List, bool) { return s.lists[name.Key()], true }

func (s source) Get(ref list.Ref) (list.List, bool) {
	if ref.Side() == list.Resource && s.Plan.Types[ref.Table/2].Inner {
		*s.innerGets++
	}
	return s.lists[ref.Key()], true
}

type secondOpinion struct {
	pass      eval.Pass
	evaluator batch.Evaluator
}

var secondOpinions = sync.Pool{New: func() any { return new(secondOpinion) }}

// evaluate makes a pass with the subject's list. A pass with the subject in the graph, and a batch, must not disagree.
func (w *world) evaluate(p *eval.Pass, lists source, q reference.Query, steps int) string {
	view, second := w.View(lists.Snapshot), secondOpinions.Get().(*secondOpinion)
	defer secondOpinions.Put(second)
	answer := w.walk(p, view.WithoutSubjects(), lists, q, steps)
	if view.HasSubjects(lists.Plan.Type(q.Subject.Type), lists.Plan.Type(q.Resource.Type).Relation(q.Permission)) && answer != "error" {
		climbs := second.pass.Searches().Climbs
		if numbered := w.walk(&second.pass, view, source{lists.snapshot, new(int)}, q, steps); numbered != answer {
			w.Errorf("%v at revision %d is %s with the subject's list, and %s without", q, lists.Revision, answer, numbered)
		}
		w.numberedClimbs.Add(int64(second.pass.Searches().Climbs - climbs))
	}
	batched, _ := w.decide(&second.evaluator, view, &inputs{snapshot: lists.snapshot, queries: []reference.Query{q}, numbering: view.Numbering()})
	if batched[0] != "" && batched[0] != answer && answer != "error" {
		w.Errorf("%v at revision %d is %s, and in a batch %s", q, lists.Revision, answer, batched[0])
	}
	return answer
}

func (w *world) walk(p *eval.Pass, view skeleton.View, lists source, q reference.Query, steps int) string {
	return answerOf(p.Run(w.resolve(lists.snapshot, q), graphOf(lists, view), new(eval.Fetched), eval.Effort{Steps: steps}))
}

func (w *world) resolve(at *snapshot, q reference.Query) *eval.Query {
	subject := at.Plan.Type(q.Subject.Type)
	return &eval.Query{
		Resource: w.cluster.Of(q.Resource), Permission: at.Plan.Type(q.Resource.Type).Relation(q.Permission), Context: q.Context,
		Subject: w.cluster.Of(q.Subject.Object), SubjectType: subject, SubjectRelation: subject.Relation(q.Subject.Relation), SubjectName: q.Subject.ID,
	}
}

func graphOf(lists source, view skeleton.View) eval.Graph {
	return eval.Graph{Lists: lists, Skeleton: view, Schema: lists.Schema, Time: lists.Time}
}

func answerOf(out eval.Outcome) string {
	switch {
	case out.Verdict != eval.Open:
		return [...]string{eval.No: "no", eval.Yes: "yes"}[out.Verdict]
	case len(out.Missing) > 0:
		return fmt.Sprint("conditional", out.Missing)
	}
	return "error"
}

func (w *world) truth(at *snapshot, q reference.Query) string {
	switch result, err := w.history.At(at.Revision, at.Time).Check(q); {
	case err != nil:
		return "error"
	case result.Answer == reference.Conditional:
		return fmt.Sprint("conditional", result.Missing)
	default:
		return result.Answer.String()
	}
}

// compare holds a check to the reference, and returns the answer.
func (w *world) compare(at *snapshot, q reference.Query) string {
	w.Helper()
	got, want := w.evaluate(&w.pass, source{at, &w.gets}, q, math.MaxInt32), w.truth(at, q)
	if got != want {
		w.Fatalf("%v at revision %d is %s, and the reference says %s", q, at.Revision, got, want)
	}
	return got
}

// expect compares a check, and fails unless it has the answer, and took all inner objects from the skeleton or did not.
func (w *world) expect(at *snapshot, text, answer string, fromSkeleton bool) {
	w.Helper()
	w.gets = 0
	if got := w.compare(at, query(text)); got != answer || w.gets == 0 != fromSkeleton {
		w.Fatalf("%s at revision %d is %s after %d inner lists, want %s and the skeleton used: %v", text, at.Revision, got, w.gets, answer, fromSkeleton)
	}
}
