package preview

import (
	"context"
	"errors"
	"io"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cenkalti/backoff/v7"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// anyOther stands for each object that has no relationships. It is no valid id.
	anyOther = "(any other)"
	pageRows = 1000
	// maxKeptRows bounds the memory of the objects that are kept, to about a gigabyte.
	maxKeptRows = 2_000_000
	maxTries    = 8
)

// subjectID numbers the subjects that have been read.
type subjectID int32

// list is the relationships of one relation of one object.
type list struct {
	rows []tuple.Tuple
	// general holds the usersets and wildcards, which bear on any subject. named gives the index in rows of each other.
	general []tuple.Tuple
	named   map[tuple.Subject]int
	// alike are the subjects that this list treats in the same way, and unlike are the others.
	// The first are by type, since a wildcard in any list bears on one type alone.
	alike  map[string][]subjectID
	unlike []subjectID
	// blocks is set if some row blocks the new schema.
	blocks bool
}

type object func() (byRelation map[string]*list, _ error)

// snapshot reads the relationships at one token, and keeps the objects that it has read. It is safe for concurrent use.
type snapshot struct {
	client    v1.PermissionsServiceClient
	at        *v1.ZedToken
	old, next *schema.Schema
	// usesSelf is set if a subject's own relationships can bear on its answers, so that no two are alike.
	usesSelf    bool
	memberships *memberships

	// mu guards the fields below.
	mu       sync.Mutex
	objects  map[tuple.Object]object
	keptRows int
	subjects []tuple.Subject
	ids      map[tuple.Subject]subjectID
}

func newSnapshot(client v1.PermissionsServiceClient, at *v1.ZedToken, old, next *schema.Schema) *snapshot {
	s := &snapshot{client: client, at: at, old: old, next: next, objects: map[tuple.Object]object{}, ids: map[tuple.Subject]subjectID{}}
	s.memberships = membershipsOf(old, next)
	for _, either := range []*schema.Schema{old, next} {
		for _, m := range membersOf(either) {
			either.Member(m).Expr.Walk(func(e *schema.Expr) { s.usesSelf = s.usesSelf || e.Op == schema.OpSelf })
		}
	}
	return s
}

// scan visits a filter's matches for as long as it is told to. It reads in pages, since visit may be slow.
func (s *snapshot) scan(ctx context.Context, f tuple.Filter, visit func(tuple.Tuple) (more bool)) error {
	request := &v1.ReadRelationshipsRequest{Consistency: wire.Exactly(s.at), RelationshipFilter: wire.Filter(f), OptionalLimit: pageRows}
	for {
		page, err := persist(ctx, func() ([]*v1.ReadRelationshipsResponse, error) { return s.readPage(ctx, request) })
		if err != nil {
			return err
		}
		for _, row := range page {
			t, err := wire.TupleOf(row.GetRelationship())
			if err != nil || !visit(t) {
				return err
			}
			request.OptionalCursor = row.GetAfterResultCursor()
		}
		if len(page) < pageRows {
			return nil
		}
	}
}

// persist repeats a read a few times while the cluster is unavailable, and for as long as the key is over a quota.
func persist[T any](ctx context.Context, read func() (T, error)) (T, error) {
	result, err := backoff.Retry(ctx, func() (T, error) {
		result, err := outcome.WithinQuota(ctx, read)
		if err != nil && status.Code(err) != codes.Unavailable {
			err = backoff.Permanent(err)
		}
		return result, err
	}, backoff.WithMaxTries(maxTries))
	if err != nil {
		err = backoff.AsRetryError(err).LastErr
	}
	return result, err
}

func (s *snapshot) readPage(ctx context.Context, request *v1.ReadRelationshipsRequest) (page []*v1.ReadRelationshipsResponse, _ error) {
	stream, err := s.client.ReadRelationships(ctx, request)
	for err == nil {
		var row *v1.ReadRelationshipsResponse
		if row, err = stream.Recv(); errors.Is(err, io.EOF) {
			return page, nil
		}
		page = append(page, row)
	}
	return nil, err
}

// list returns nil for an empty relation.
func (s *snapshot) list(ctx context.Context, of tuple.Object, relation string) (*list, error) {
	if of.ID == anyOther {
		return nil, nil
	}
	s.mu.Lock()
	read := s.objects[of]
	if read == nil {
		if s.keptRows > maxKeptRows {
			s.objects, s.keptRows = map[tuple.Object]object{}, 0
		}
		read = sync.OnceValues(func() (map[string]*list, error) { return s.read(ctx, of) })
		s.objects[of] = read
		s.keptRows++
	}
	s.mu.Unlock()
	lists, err := read()
	return lists[relation], err
}

func (s *snapshot) read(ctx context.Context, o tuple.Object) (map[string]*list, error) {
	lists := map[string]*list{}
	return lists, s.scan(ctx, tuple.Filter{ResourceType: o.Type, ResourceID: o.ID}, func(t tuple.Tuple) bool {
		if lists[t.Relation] == nil {
			lists[t.Relation] = &list{named: map[tuple.Subject]int{}, alike: map[string][]subjectID{}}
		}
		s.add(lists[t.Relation], t)
		return true
	})
}

func (s *snapshot) add(l *list, t tuple.Tuple) {
	general := t.Subject.Relation != "" || t.Subject.ID == tuple.Wildcard
	if general {
		l.general = append(l.general, t)
	} else {
		l.named[t.Subject] = len(l.rows)
	}
	blocks := s.blocks(t)
	l.rows, l.blocks = append(l.rows, t), l.blocks || blocks
	switch id := s.number(t.Subject); {
	case s.usesSelf:
		l.unlike = append(l.unlike, id, s.number(tuple.Subject{Object: t.Subject.Object}))
	case general || blocks || t.Caveat != "":
		l.unlike = append(l.unlike, id)
	default:
		l.alike[t.Subject.Type] = append(l.alike[t.Subject.Type], id)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keptRows++
}

func (s *snapshot) blocks(t tuple.Tuple) bool {
	t.Context = "" // Only a row's form can block.
	return s.next.CheckUpdate(tuple.Update{Tuple: t}) != nil
}

func (s *snapshot) number(subject tuple.Subject) subjectID {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, known := s.ids[subject]
	if !known {
		id = subjectID(len(s.subjects))
		s.ids[subject], s.subjects = id, append(s.subjects, subject)
	}
	return id
}

func (s *snapshot) subject(id subjectID) tuple.Subject {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.subjects[id]
}
