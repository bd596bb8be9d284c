package lookup

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// MaxTreeItems bounds the nodes and subjects of a tree, which the API sends in one message.
	MaxTreeItems = 500_000
	// MaxTreeDepth keeps a tree within the 10,000 nested messages that Go's protobuf decoders accept.
	MaxTreeDepth = 4500
	// treeStepBytes is how far a tree grows between charges.
	treeStepBytes = 64 << 10
	// treeItemBytes estimates an item's memory, as a Tree and then as a message.
	treeItemBytes = 400
)

// Tree shows how a userset is made up. A leaf has Subjects; any other node has an Op and Children.
type Tree struct {
	// Of is the userset that this node is, or is a part of.
	Of tuple.Subject
	// Op is OpUnion, OpIntersect or OpExclude, or OpNil for a leaf.
	Op       schema.Op
	Children []*Tree
	Subjects []tuple.Subject
}

// Expand returns the tree of a relation or permission. It follows permissions and arrows, and leaves
// usersets in relations, and conditions, to the caller. Where a cycle closes, the leaf holds the userset itself.
func (e *Engine) Expand(ctx context.Context, at *replica.Snapshot, set tuple.Subject) (*Tree, error) {
	x := &expansion{
		call: &call{Engine: e, snapshot: at}, lists: map[tuple.Object][]*list{}, onPath: map[tuple.Subject]bool{},
	}
	return x.userset(ctx, set, 0)
}

type expansion struct {
	*call
	lists  map[tuple.Object][]*list
	onPath map[tuple.Subject]bool
	items  int
}

func (x *expansion) userset(ctx context.Context, set tuple.Subject, depth int) (*Tree, error) {
	relation := x.snapshot.Schema.Member(schema.Member{Type: set.Type, Name: set.Relation})
	if x.onPath[set] {
		return &Tree{Of: set, Subjects: []tuple.Subject{set}}, nil
	}
	if relation.Expr == nil {
		subjects, err := x.subjects(ctx, set.Object, set.Relation)
		return &Tree{Of: set, Subjects: subjects}, err
	}
	x.onPath[set] = true
	defer delete(x.onPath, set)
	e := relation.Expr
	if e.Args == nil {
		e = &schema.Expr{Op: schema.OpUnion, Args: []*schema.Expr{e}}
	}
	return x.expression(ctx, set, e, depth)
}

func (x *expansion) expression(ctx context.Context, set tuple.Subject, e *schema.Expr, depth int) (*Tree, error) {
	if depth > MaxTreeDepth {
		return nil, fault.New(codes.FailedPrecondition, "MAXIMUM_DEPTH_EXCEEDED", "the tree is more than %d levels deep", MaxTreeDepth)
	}
	if err := x.count(ctx, 1); err != nil {
		return nil, err
	}
	tree := &Tree{Of: set, Op: e.Op}
	switch e.Op {
	case schema.OpSelf:
		return &Tree{Of: set, Subjects: []tuple.Subject{{Object: set.Object}}}, nil
	case schema.OpRef:
		return x.userset(ctx, tuple.Subject{Object: set.Object, Relation: e.Name}, depth+1)
	case schema.OpArrow, schema.OpArrowAll:
		return x.arrow(ctx, set, e, depth)
	}
	for _, arg := range e.Args {
		child, err := x.expression(ctx, set, arg, depth+1)
		if err != nil {
			return nil, err
		}
		tree.Children = append(tree.Children, child)
	}
	return tree, nil
}

func (x *expansion) arrow(ctx context.Context, set tuple.Subject, e *schema.Expr, depth int) (*Tree, error) {
	tree := &Tree{Of: set, Op: schema.OpUnion}
	if e.Op == schema.OpArrowAll {
		tree.Op = schema.OpIntersect
	}
	subjects, err := x.subjects(ctx, set.Object, e.Name)
	if err != nil {
		return nil, err
	}
	for _, subject := range subjects {
		child := &Tree{Of: set}
		if x.snapshot.Schema.Member(schema.Member{Type: subject.Type, Name: e.Target}) != nil {
			if child, err = x.userset(ctx, tuple.Subject{Object: subject.Object, Relation: e.Target}, depth+1); err != nil {
				return nil, err
			}
		}
		tree.Children = append(tree.Children, child)
	}
	return tree, nil
}

// subjects returns all the subjects of object#relation.
func (x *expansion) subjects(ctx context.Context, object tuple.Object, relation string) ([]tuple.Subject, error) {
	lists, opened := x.lists[object]
	if !opened {
		for _, r := range x.snapshot.Schema.Definition(object.Type).Relations {
			lists = append(lists, formLists(object, r)...)
		}
		for _, l := range lists {
			l.bare = true
		}
		x.lists[object] = lists
		if err := x.page(ctx, func() error { return x.advance(ctx, [][]*list{lists}, x.pageRows) }); err != nil {
			return nil, err
		}
	}
	var subjects []tuple.Subject
	for _, l := range lists {
		if l.filter.Relation != relation {
			continue
		}
		for l.more != "" && len(l.rows) <= MaxTreeItems {
			if err := x.charge(ctx, (x.items+len(l.rows)+x.growingPage(l))*treeItemBytes); err != nil {
				return nil, err
			}
			if err := x.page(ctx, func() error { return x.fill(ctx, []*list{l}, x.growingPage) }); err != nil {
				return nil, err
			}
		}
		if err := x.count(ctx, len(l.rows)); err != nil {
			return nil, err
		}
		subjects = slices.Grow(subjects, len(l.rows))
		for _, r := range l.rows {
			subjects = append(subjects, tuple.Subject{Object: l.far(r), Relation: l.leads})
		}
	}
	return subjects, nil
}

// growingPage keeps the copying of a long list, which grows by a page at a time, linear.
func (x *expansion) growingPage(l *list) int { return max(x.sizes.laterRows, len(l.rows)/8) }

func (x *expansion) count(ctx context.Context, items int) error {
	if x.items += items; x.items > MaxTreeItems {
		return fault.New(codes.ResourceExhausted, "", "the tree has more than %d nodes and subjects; use LookupSubjects, which streams", MaxTreeItems)
	}
	if sizeBytes := x.items * treeItemBytes; sizeBytes > x.chargedBytes+treeStepBytes {
		if err := x.charge(ctx, sizeBytes); err != nil {
			return err
		}
	}
	return ctx.Err()
}
