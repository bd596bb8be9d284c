package lookup

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
)

// chain returns a world in which each permission, up to p_1000, holds the one before it and is inherited.
func chain(rows randomcase.Step) *world {
	var text strings.Builder
	text.WriteString("definition user {}\ndefinition doc {\nrelation parent: doc\nrelation p_0: user\n")
	for i := 1; i <= 1000; i++ {
		fmt.Fprintf(&text, "permission p_%[1]d = p_%[2]d + parent->p_%[1]d\n", i, i-1)
	}
	return worldOf(&randomcase.Case{Steps: []randomcase.Step{{Schema: must.Get(schema.Compile(text.String() + "}"))}, rows}}, 2)
}

func allocatedBytes(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// chainBytes is several times what the lookups below allocate.
const chainBytes = 100 << 20

func TestALookupOnALongChainOfPermissionsTakesLittleMemory(t *testing.T) {
	w := chain(touch([]string{"doc:a#p_0@user:ana", "doc:b#parent@doc:a"}, 0))
	took := allocatedBytes(func() {
		if found, err := w.resources(t, query("doc:any#p_1000@user:ana")).all(0, w.engine()); err != nil || len(found) != 2 {
			t.Errorf("found %v, %v", found, err)
		}
	})
	if took > chainBytes {
		t.Errorf("it allocated %d MiB", took>>20)
	}
}

func TestAPlanKeepsFewClosures(t *testing.T) {
	p := newPlan(chain(touch(nil, 0)).Schema, schema.Member{Type: "doc", Name: "p_1000"}, nil)
	for i := range 100 {
		p.closure(schema.Member{Type: "doc", Name: fmt.Sprint("p_", i)})
	}
	rules := 0
	for _, closure := range p.closures {
		rules += len(closure)
	}
	if rules > 50_000 {
		t.Errorf("it holds %d rules", rules)
	}
}

func TestAWalkStopsWithinAStepOnceItIsTooLargeOrItsCallHasEnded(t *testing.T) {
	w := chain(touch(nil, 1000, "doc:d%d#p_0@user:ana", "doc:low#parent@doc:d%d"))
	engine := w.engine()
	engine.sizes.firstRows, engine.sizes.memoryBytes = 1024, 1<<20
	for name, lookup := range map[string]lister{
		"resources": w.resources(t, query("doc:any#p_1000@user:ana")), "subjects": w.subjects(t, query("doc:low#p_1000@user:any")),
	} {
		var err error
		if took := allocatedBytes(func() { _, err = lookup.all(0, engine) }); status.Code(err) != codes.ResourceExhausted || took > chainBytes {
			t.Errorf("%s: %v, after %d MiB", name, err, took>>20)
		}
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := &call{Engine: w.engine(), snapshot: w.snapshot}
	a := c.newAscent(ResourcesQuery{Type: "doc", Permission: "p_1000", Subject: query("doc:any#p_1000@user:ana").Subject})
	err := a.step(ctx, c, func(ctx context.Context, c *call, l *list) error {
		cancel()
		return a.read(ctx, c, l)
	})
	if !errors.Is(err, context.Canceled) || len(a.pending) > 1 {
		t.Errorf("after its call had ended, the walk found %d candidates: %v", len(a.pending), err)
	}
}
