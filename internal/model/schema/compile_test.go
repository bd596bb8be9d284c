package schema_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
)

const full = `use expiration
use self
use partial
use typechecking

/**
 * A person.
 */
definition acme/user {
	permission myself = self
}

caveat open(hours map<list<int>>, day string) {
	// A brace in a comment: }
	day != "}" && day != '\'}' && {"a": 1}.a in hours[day]
}

partial owned {
	// Who made it.
	relation owner: acme/user // Not a doc comment.
}

definition doc {
	...owned
	relation parent: doc#...
	relation viewer: acme/user:* with open | doc#view with open and expiration |
		acme/user with expiration
	permission view: acme/user | doc = owner + viewer & parent->view -
		parent.all(owner) - (nil + parent.any(view))
}
`

func mustCompile(t *testing.T, text string) *schema.Schema {
	t.Helper()
	s, err := schema.Compile(text)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func show(e *schema.Expr) string {
	text := []string{"nil", "self", e.Name, e.Name + "->" + e.Target, e.Name + "=>" + e.Target, "or", "and", "minus"}[e.Op]
	if e.Args == nil {
		return text
	}
	for _, arg := range e.Args {
		text += " " + show(arg)
	}
	return "(" + text + ")"
}

func TestTheWholeLanguage(t *testing.T) {
	s := mustCompile(t, full)
	doc := s.Definition("doc")
	for _, c := range [][2]string{
		{s.Definition("acme/user").Comment, "/**\n* A person.\n*/"},
		{doc.Relation("owner").Comment, "// Who made it."},
		{doc.Relation("parent").Comment, ""},
		{show(s.Definition("acme/user").Relation("myself").Expr), "self"},
		{show(doc.Relation("view").Expr), "(minus (minus (and (or owner viewer) parent->view) parent=>owner) (or nil parent->view))"},
		{fmt.Sprint(doc.Relation("parent").Allowed), "[doc]"},
		{fmt.Sprint(doc.Relation("viewer").Allowed), "[acme/user:* with open doc#view with open and expiration acme/user with expiration]"},
		{fmt.Sprint(s.Caveat("open").Parameters), "[{hours map<list<int>>} {day string}]"},
		{s.Text, full},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q; want %q", c[0], c[1])
		}
	}
}

func TestTextIsKeptInAFormThatZedReads(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeff" + strings.ReplaceAll(full, "\n", "\r\n"): full,
		"definition\u00a0doc { relation parent: doc }":    "definition doc { relation parent: doc ; }",
	} {
		if got := mustCompile(t, text).Text; got != want {
			t.Errorf("got %q; want %q", got, want)
		}
	}
}

func TestErrorsGivePlaceAndCause(t *testing.T) {
	const parse, typed = "SCHEMA_PARSE_ERROR", "SCHEMA_TYPE_ERROR"
	inDoc := func(lines string) string {
		return "definition user {}\ndefinition doc {\nrelation own: user\n" + lines + "\n}"
	}
	for _, c := range []struct{ text, reason, want string }{
		{"type user {}", parse, "line 1, column 1: expected `definition` or `caveat`, found `type`"},
		{"definition user {", parse, "line 1, column 18: expected `relation`, `permission` or `}`, found the end"},
		{"definition User {}", parse, "line 1, column 12: `User` is not a valid name"},
		{"definition\u200buser {}", parse, "line 1, column 11: unexpected character U+200B"},
		{"/* é */ /* open", parse, "line 1, column 9: this comment is never closed"},
		{"definition user {}\ndefinition user {}", parse, "line 2, column 12: the name `user` is declared twice"},
		{"definition user {}\nuse self", parse, "line 2, column 1: `use` must come before"},
		{"use magic", parse, "found `magic`"},
		{"use import\nimport \"other.zed\"", parse, "zed schema compile"},
		{"partial base {}", parse, "needs the line `use partial`"},
		{"use partial\npartial one {\n...one\n}\ndefinition doc {\n...one\n}", parse, "line 3, column 4: partial `one` includes itself"},
		{inDoc("...base"), parse, "no partial named `base`"},
		{inDoc("relation ab: user"), parse, "line 4, column 10: `ab` is not a valid name"},
		{inDoc("relation nil: user"), parse, "found the keyword `nil`"},
		{inDoc("permission view = own own"), parse, "line 4, column 23: expected the end of the line"},
		{inDoc("permission view = own->own->own"), parse, "arrows cannot be chained"},
		{inDoc("permission view = own.some(own)"), parse, "expected `any` or `all`"},
		{inDoc("permission view = " + strings.Repeat("(", 1_000_000)), parse, "nested more than 200 deep"},
		{inDoc("permission view = own" + strings.Repeat(" - own", 100_000)), parse, "nested more than 200 deep"},
		{"caveat big(n " + strings.Repeat("list<", 100_000), parse, "nested more than 200 deep"},
		{"caveat odd(n integer) { n > 1 }", parse, "line 1, column 14: unknown type `integer`"},
		{"caveat odd(n int, n int) { n > 1 }", parse, "two parameters named `n`"},
		{"caveat odd(n int) { n + 1 }", parse, "must be true or false"},
		{"caveat odd(n int) { m > n }", parse, "line 1, column 21: caveat `odd`: undeclared reference to 'm'"},
		{"caveat odd(n int) {\n  n > 1 &&\n  n > 'a'\n}", parse, "line 3, column 5"},
		{"caveat odd(n int) { n == 'a }", parse, "never closed"},
		{"caveat odd(n int, m int) { n > 1 }", typed, "never uses its parameter `m`"},
		{inDoc("permission own = nil"), typed, "line 4, column 12: `own` is declared twice"},
		{inDoc("relation other: user | team"), typed, "line 4, column 24: relation `other` allows `team`, which has no definition"},
		{inDoc("relation other: user | user"), typed, "allows `user` twice"},
		{inDoc("relation other: user#friend"), typed, "no relation or permission `friend`"},
		{inDoc("relation other: user with magic"), typed, "no caveat named `magic`"},
		{inDoc("relation other: user with expiration"), typed, "needs the line `use expiration`"},
		{inDoc("permission view = own + self"), typed, "line 4, column 25: `self` needs the line `use self`"},
		{inDoc("permission view = own\npermission edit = view->own"), typed, "only a relation can be on the left"},
		{inDoc("relation all: doc:*\nrelation via: doc#all\npermission view = via->own"), typed, "`via` allows a wildcard"},
		{inDoc("relation all: user:*\n}\ndefinition box {\nrelation via: doc#all"), typed, "`doc#all` allows a wildcard"},
		{inDoc("permission one = two\npermission two = (one)"), typed, "only another name for itself"},
		{"use typechecking\n" + inDoc("permission view: doc = own"), typed, "can be held by `user`"},
	} {
		_, err := schema.Compile(c.text)
		var refusal *fault.Error
		if !errors.As(err, &refusal) || refusal.Reason != c.reason || !strings.Contains(refusal.Message, c.want) {
			t.Errorf("%.100q gave %#v; want %s with %q", c.text, err, c.reason, c.want)
		}
	}
}

func TestPartialsCannotExplode(t *testing.T) {
	text := "use partial\npartial p0 {}\n"
	for i := range 60 {
		text += fmt.Sprintf("partial p%d {\n...p%d\n...p%[2]d\n}\n", i+1, i)
	}
	if _, err := schema.Compile(text + "definition doc {\n...p60\n}"); err == nil || !strings.Contains(err.Error(), "over the limit") {
		t.Errorf("2^60 inclusions gave %v", err)
	}
}

func FuzzCompile(f *testing.F) {
	f.Add(full)
	f.Add("definition doc { relation parent: doc; permission view = parent->view }")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := schema.Compile(text)
		var refusal *fault.Error
		switch {
		case err == nil:
			if again := mustCompile(t, s.Text); again.Text != s.Text || len(again.Definitions) != len(s.Definitions) {
				t.Errorf("the kept text %q compiles to another schema", s.Text)
			}
		case !errors.As(err, &refusal) || len(refusal.Message) > 4000:
			t.Errorf("the error has no code or is too long: %.5000v", err)
		}
	})
}
