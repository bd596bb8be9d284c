package schema_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestASchemaMayHaveOnlySoManyParts(t *testing.T) {
	const types = 1000
	var definitions, allowed []string
	for i := range types {
		definitions, allowed = append(definitions, fmt.Sprintf("definition t_%d {}\n", i)), append(allowed, fmt.Sprint("t_", i))
	}
	withParts := func(parts int) string {
		parts -= 2*types + 4 // The definitions, the relation, its subjects, the permission and its first operand.
		return strings.Join(definitions, "") + "definition doc {\nrelation parent: " + strings.Join(allowed, " | ") + "\npermission view = nil" +
			strings.Repeat(" + parent->view", parts/types) + strings.Repeat(" + parent", parts%types) + "\n}"
	}
	mustCompile(t, withParts(schema.MaxParts))
	tooMany := withParts(schema.MaxParts + 1)
	if _, err := schema.Compile(tooMany); err == nil || !strings.Contains(err.Error(), "300001 parts, over the limit of 300000") {
		t.Errorf("one part too many gave %v", err)
	}
	if _, err := schema.Load(tooMany); err != nil {
		t.Errorf("as a stored schema, it gave %v", err)
	}
}

func TestAStoredCaveatThatIsTooComplexToCheckStillRuns(t *testing.T) {
	s, err := schema.Load("caveat big(x int) { [x]" + strings.Repeat(".map(a, size([a]) > 1 ? {a: a} : {})", 40) + ".size() == x }")
	if err != nil {
		t.Fatal(err)
	}
	for x, want := range map[float64]bool{1: true, 2: false} {
		if outcome, err := s.Caveats[0].Compiled.Eval("", map[string]any{"x": x}); err != nil || outcome.Holds != want {
			t.Errorf("with %v it gave %v, %v", x, outcome, err)
		}
	}
}

func TestCompilingEndsWithItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, ended := make(chan struct{}, 1), make(chan error)
		turns <- struct{}{}
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, err := schema.CompileInTurns(ctx, "caveat one(x bool) { x }", turns, schema.Free)
			ended <- err
		}()
		synctest.Wait()
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("without a turn, it gave %v", err)
		}
	})
}

// endingContext ends once it has been asked whether it has.
type endingContext struct {
	context.Context
	cancel func()
}

func (c endingContext) Err() error {
	defer c.cancel()
	return c.Context.Err()
}

// Allocations stand in for time.
func TestCompilingEndsWithItsCallInsideOneCaveat(t *testing.T) {
	text, turns := "caveat one(x int) { "+strings.Repeat("x == 1 || ", 300)+"x == 2 }", make(chan struct{}, 1)
	whole := testing.AllocsPerRun(1, func() { must.Get(schema.CompileInTurns(t.Context(), text, turns, schema.Free)) })
	ended := testing.AllocsPerRun(1, func() {
		ctx, cancel := context.WithCancel(t.Context())
		_, _ = schema.CompileInTurns(endingContext{ctx, cancel}, text, turns, schema.Free)
	})
	if ended > whole/2 {
		t.Errorf("after its call had ended, it made %v of %v allocations", ended, whole)
	}
}

func TestTheKeptTextOfTheLargestSchemaCompiles(t *testing.T) {
	const last = "\ndefinition doc { relation parent: doc }"
	s := mustCompile(t, "//"+strings.Repeat("a", schema.MaxSizeBytes-len(last)-2)+last)
	if _, err := schema.Load(s.Text); err != nil {
		t.Error(err)
	}
}

func TestCommentsInCaveatsAndLineBreaksAfterAnEllipsisCompile(t *testing.T) {
	const doc = "caveat cav(n int) { n > 1 }\ndefinition user {}\ndefinition doc { relation viewer: doc#..."
	for _, text := range []string{
		"caveat cav(n int) { /* it's not a } */ n > 1 /* é\n */ }",
		"caveat cav(s string) { s == '/*' // */ /*\n }",
		doc + "\n | user }",
		doc + " // Why.\n with cav }",
		doc + " | user }",
		doc + "\n relation owner: user }",
	} {
		mustCompile(t, text)
	}
}

func TestCommentsInPartialsCountEachTimeUnlessTheSchemaWasStored(t *testing.T) {
	text := "use partial\npartial noted {\n//" + strings.Repeat("a", schema.MaxSizeBytes/4) + "\npermission view = nil\n}\n"
	for i := range 3 {
		text += fmt.Sprintf("definition d_%d { ...noted }\n", i)
	}
	mustCompile(t, text)
	text += "definition last { ...noted }"
	if _, err := schema.Compile(text); err == nil || !strings.Contains(err.Error(), "with its partials expanded") {
		t.Errorf("a fourth copy gave %v", err)
	}
	if _, err := schema.Load(text); err != nil {
		t.Errorf("as a stored schema, it gave %v", err)
	}
}
