package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	pages, teams, people = 16, 16, 8
	// Binders form a chain. Crews are teams in levels, enough that a check must search them from both ends.
	binders, crewLevels, crewWidth = 8, 12, 4
	crews                          = crewLevels * crewWidth
	// maxTokenAge keeps exact snapshots well within the cluster's history.
	maxTokenAge = 40 * time.Second
	// History is the history that the cluster must run with. It is short, so that old versions are swept during a run.
	History = 3 * time.Minute
)

func readKey(page, person int) tuple.Key { return touch("page:p%d#read@user:w%d", page, person).Key }

// firstGraph lets everyone read page 0, and person 0 read every page. Nothing changes that, so no listing is
// empty, and each names its snapshot.
func firstGraph() (updates []tuple.Update) {
	for page := range pages {
		updates = append(updates, touch("page:p%d#reader@user:w0", page))
	}
	for person := 1; person < people; person++ {
		updates = append(updates, touch("page:p0#reader@user:w%d", person))
	}
	for binder := 1; binder < binders; binder++ {
		updates = append(updates, touch("binder:b%d#parent@binder:b%d", binder, binder-1))
	}
	for crew := range crews - crewWidth {
		for _, column := range []int{crew, crew + 1} {
			updates = append(updates, touch("team:c%d#member@team:c%d#member", crew, (crew/crewWidth+1)*crewWidth+column%crewWidth))
		}
	}
	return updates
}

// editGraph sets or removes a few relationships, with odds that keep the graph sparse.
func (w *Witness) editGraph(ctx context.Context, random *rand.Rand, node *target.Node) {
	page, team, person := 1+random.IntN(pages-1), random.IntN(teams), 1+random.IntN(people-1)
	caveat := []string{"", "", `[switched:{"on":true}]`, `[switched:{"on":false}]`}[random.IntN(4)]
	updates := []tuple.Update{
		touch("page:p%d#reader@team:t%d#member%s", page, (page+random.IntN(6))%teams, caveat),
		touch("page:p%d#banned@team:t%d#member%s", page, (3*page+random.IntN(2))%teams, caveat),
		touch("team:t%d#member@user:w%d%s", team, person, caveat),
		touch("team:t%d#member@team:t%d#member", team, (team+teams-1+2*random.IntN(2))%teams),
		touch("page:p%d#binder@binder:b%d", page, page%binders),
		touch("binder:b%d#reader@team:c%d#member", team%binders, team%binders),
		// The lowest crews hold teams, and one team holds crews, which closes cycles through all the levels.
		touch("team:c%d#member@team:t%d#member", crews-1-team%crewWidth, 4*(team%crewWidth)),
		touch("team:t1#member@team:c%d#member", crews/2+person%2),
	}
	for i := range updates {
		if random.IntN(5) > 1 {
			updates[i] = tuple.Update{Tuple: tuple.Tuple{Key: updates[i].Key}, Delete: true}
		}
	}
	if out := w.write(ctx, directly(node), updates); out.Revision != 0 {
		// The newest token there is goes straight to another node.
		w.read(ctx, random, w.target.Nodes[random.IntN(len(w.target.Nodes))], usualReads, reading{mode: atLeast, token: out.Snapshot})
	}
}

// mode is the consistency that a reading asks for.
type mode string

const (
	noToken mode = "no token"
	atLeast mode = "at least as fresh"
	exact   mode = "exact snapshot"
	latest  mode = "fully consistent"
)

// reading is one answered call about the graph.
type reading struct {
	question question
	mode     mode
	token    history.Snapshot
	node     string
	sent     time.Duration
	revision tuple.Revision
	// got is the sorted answer.
	got []string
	// A cover also allows the pages in binders, and none of except.
	binders, except []string
}

// question is a check, a lookup or a read. A check is a lookup with one candidate.
type question struct {
	kind         string
	page, person int
}

const (
	checkCall     = "check"
	resourcesCall = "lookup of resources"
	subjectsCall  = "lookup of subjects"
	readCall      = "read"
)

var usualReads = []string{checkCall, checkCall, checkCall, resourcesCall, subjectsCall, readCall}

// reader returns a client that makes these kinds of call.
func (w *Witness) reader(kinds []string) func(context.Context, *rand.Rand, *target.Node) {
	return func(ctx context.Context, random *rand.Rand, node *target.Node) {
		r := reading{mode: []mode{noToken, atLeast, exact, exact, latest}[random.IntN(5)]}
		if r.mode == atLeast || r.mode == exact {
			if r.token = w.recentToken(random); r.token.Revision == 0 {
				r.mode = noToken
			}
		}
		w.read(ctx, random, node, kinds, r)
	}
}

// recentToken returns the token of one of the latest writes, or zero if that one failed or is too old.
func (w *Witness) recentToken(random *rand.Rand) history.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := len(w.writes) - 1 - random.IntN(1<<random.IntN(12)); i >= 0 && w.now()-w.writes[i].sent < maxTokenAge {
		return w.writes[i].Snapshot
	}
	return history.Snapshot{}
}

func (w *Witness) read(ctx context.Context, random *rand.Rand, node *target.Node, kinds []string, r reading) {
	r.question = question{kinds[random.IntN(len(kinds))], random.IntN(pages), random.IntN(people)}
	r.node, r.sent = node.Name, w.now()
	what, err := r.question.kind, r.ask(ctx, w.Further, node)
	if r.mode == latest {
		what = string(latest) + " " + what
	}
	if !w.answered(what, node, r.sent, err) {
		return
	}
	slices.Sort(r.got)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readings = append(w.readings, r)
}

func (r *reading) ask(ctx context.Context, further *Further, node *target.Node) error {
	c := map[mode]*v1.Consistency{atLeast: wire.AtLeast(tokenOf(r.token)), exact: wire.Exactly(tokenOf(r.token)), latest: wire.Latest()}[r.mode]
	k := readKey(r.question.page, r.question.person)
	found := func(key tuple.Key, at *v1.ZedToken) {
		r.got, r.revision = append(r.got, key.String()), target.SnapshotOf(at).Revision
	}
	switch r.question.kind {
	case checkCall:
		allowed, at, err := check(ctx, node, k, c)
		if r.revision = at.Revision; allowed {
			r.got = []string{k.String()}
		}
		return err
	case resourcesCall:
		stream, err := permissions(node).LookupResources(ctx, &v1.LookupResourcesRequest{
			Consistency: c, ResourceObjectType: k.Resource.Type, Permission: k.Relation, Subject: wire.Subject(k.Subject),
		})
		return each(stream, err, func(row *v1.LookupResourcesResponse) {
			k.Resource.ID = row.GetResourceObjectId()
			found(k, row.GetLookedUpAt())
		})
	case subjectsCall:
		stream, err := permissions(node).LookupSubjects(ctx, &v1.LookupSubjectsRequest{
			Consistency: c, Resource: wire.Object(k.Resource), Permission: k.Relation, SubjectObjectType: k.Subject.Type,
		})
		return each(stream, err, func(row *v1.LookupSubjectsResponse) {
			k.Subject.ID = row.GetSubject().GetSubjectObjectId()
			found(k, row.GetLookedUpAt())
		})
	case readCall:
		stream, err := permissions(node).ReadRelationships(ctx, &v1.ReadRelationshipsRequest{
			Consistency: c, RelationshipFilter: &v1.RelationshipFilter{ResourceType: k.Resource.Type},
		})
		return each(stream, err, func(row *v1.ReadRelationshipsResponse) { found(keyOf(row.GetRelationship()), row.GetReadAt()) })
	}
	at, err := r.askFurther(ctx, further, node, c)
	r.revision = target.SnapshotOf(at).Revision
	return err
}

// covered returns what a cover allows, given the rows of its snapshot.
func (r *reading) covered(rows []tuple.Tuple) []string {
	all := slices.Clone(r.got)
	for _, t := range rows {
		if t.Relation == "binder" && slices.Contains(r.binders, t.Subject.ID) {
			k := readKey(0, r.question.person)
			k.Resource = t.Resource
			all = append(all, k.String())
		}
	}
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(k string) bool { return slices.Contains(r.except, k) })
}

// answer returns what the reference evaluator says.
func (q question) answer(graph *reference.History, at tuple.Revision) (want []string, err error) {
	var candidates []tuple.Key
	switch q.kind {
	case checkCall, httpCall, authzenCall:
		candidates = append(candidates, readKey(q.page, q.person))
	case resourcesCall, coverCall, assumedCall:
		for page := range pages {
			if q.kind != assumedCall || page != q.page {
				candidates = append(candidates, readKey(page, q.person))
			}
		}
	case grantsCall:
		want = grantsOn(graph.At(at, 0).Source, readKey(q.page, 0).Resource)
	case subjectsCall:
		for person := range people {
			candidates = append(candidates, readKey(q.page, person))
		}
	default:
		for _, t := range graph.Tuples(at, 0) {
			if t.Resource.Type == "page" {
				want = append(want, t.Key.String())
			}
		}
	}
	for _, k := range candidates {
		result, err := graph.At(at, 0).Check(reference.Query{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject})
		if err != nil {
			return nil, err
		}
		if result.Answer == reference.Yes {
			want = append(want, k.String())
		}
	}
	slices.Sort(want)
	return want, nil
}

// grantsOn returns the grants and bans of a page or a binder, and of the binders above it.
func grantsOn(rows reference.Source, object tuple.Object) (all []string) {
	for _, relation := range []string{"reader", "banned", "binder", "parent"} {
		for t := range rows.Subjects(object, relation, tuple.Subject{}) {
			if t.Subject.Type == "binder" {
				all = append(all, grantsOn(rows, t.Subject.Object)...)
			} else {
				all = append(all, t.Key.String())
			}
		}
	}
	return all
}

// judgeReadings compares each reading's snapshot with what it asked for, and its answer with the reference evaluator's.
func (w *Witness) judgeReadings(log []logged, told *acks) error {
	graph := reference.New()
	graph.SetSchema(0, w.schema)
	graph.Apply(0, firstGraph())
	for _, e := range log {
		if len(e.updates) > 0 && (e.updates[0].Resource.Type == "page" || e.updates[0].Resource.Type == "team") {
			graph.Apply(e.revision, e.updates)
		}
	}
	for _, r := range w.readings {
		what := fmt.Sprintf("%s answered %+v (%s, token %d, sent at %s) at revision %d", r.node, r.question, r.mode, r.token.Revision, r.sent.Round(time.Millisecond), r.revision)
		floor := max(r.token.Revision, told.before(r.sent-history.MaxStaleness))
		if r.mode == latest {
			floor = told.before(r.sent)
		}
		if r.mode == exact && r.revision != r.token.Revision {
			w.result.fail(verify.StaleSnapshot, "%s", what)
		} else if r.mode != exact && r.revision < floor {
			w.result.fail(verify.StaleSnapshot, "%s, and had to reflect %d", what, floor)
		}
		want, err := r.question.answer(graph, r.revision)
		if err != nil {
			return err
		}
		if r.question.kind == coverCall {
			r.got = r.covered(graph.Tuples(r.revision, 0))
		}
		if !slices.Equal(r.got, want) {
			w.result.fail(verify.WrongAnswer, "%s: it said %v, and the reference evaluator says %v", what, r.got, want)
		}
	}
	return nil
}
