package schema_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/schema"
)

const (
	beforeBilling = `// Everybody's.
use partial

definition   user {} // odd spacing
partial owned { relation owner: user; }
`
	billingPart = `
/** Billing's. */
caveat billing/paid(due int) { due == 0 }
definition billing/group {
	relation member: user
}
definition billing/account {
	relation admin: user | billing/group#member
	relation payer: user with billing/paid
	relation suspended: user
	relation clerk: user
	permission access = (admin + payer) - suspended
	permission file = clerk
} // the last
`
	afterBilling = `

/* Docs'. */ definition docs/doc {
	relation account: billing/account
	relation viewer: user
	permission view = viewer + account->access + account->later
}
// The end.`
	company = beforeBilling + billingPart + afterBilling
)

func ownsBilling(name string) bool { return strings.HasPrefix(name, "billing/") }

func merge(whole, part string) (*schema.Schema, error) {
	p, err := schema.ParsePart(part, ownsBilling)
	if err != nil {
		return nil, err
	}
	return p.Merge(must.Get(schema.Load(whole)), schema.Free)
}

func TestAPartReplacesOnlyItsOwnText(t *testing.T) {
	for name, edit := range map[string][2]string{
		"nothing":                       {"", ""},
		"a comment":                     {"Billing's", "Ours"},
		"a permission that nobody uses": {"file = clerk", "file = clerk + admin"},
		"a new permission":              {"permission file", "permission pay = payer\n\tpermission file"},
		"the order of a union":          {"admin + payer", "payer + admin"},
		"the order of subjects":         {"user | billing/group#member", "billing/group#member | user"},
		"a shared partial":              {"relation clerk: user", "relation clerk: user\n\t...owned"},
		"a use of another's permission": {"relation clerk: user", "relation clerk: docs/doc#view"},
		"a new type":                    {"// the last\n", "// the last\ndefinition billing/invoice {}\n"},
	} {
		part := strings.Replace(billingPart, edit[0], edit[1], 1)
		if next, err := merge(company, part); err != nil || next.Text != beforeBilling+part+afterBilling {
			t.Errorf("%s: %v\n%+v", name, err, next)
		}
	}
}

func TestAPartIsRefusedIfItAffectsOthers(t *testing.T) {
	for _, c := range [][3]string{
		{"(admin + payer) - suspended", "admin + payer", "`docs/doc#view`, which is outside its part, because it redefines `billing/account#access`"},
		{"(admin + payer) - suspended", "suspended - (admin + payer)", "redefines `billing/account#access`"},
		{"(admin + payer) - suspended", "(admin + payer + fresh) - suspended\nrelation fresh: user", "redefines `billing/account#access`"},
		{"permission access", "permission renamed", "removes `billing/account#access`"},
		{"permission file", "permission later", "adds `billing/account#later`"},
		{"relation suspended: user", "permission suspended = nil", "redefines `billing/account#suspended`"},
		{"relation member: user", "relation member: user | billing/account#clerk", "redefines `billing/group#member`"},
		{"relation payer: user with billing/paid", "relation payer: user with billing/paid | user:*", "redefines `billing/account#payer`"},
		{"due == 0", "due >= 0", "redefines the caveat `billing/paid`"},
		{"definition billing/account", "definition billing/customer", "the cluster's schema, line 23, column 20: relation `account` allows `billing/account`"},
		{"\n", "use extended_ids\n", "only a write of the whole schema"},
		{"\n", "definition user {}\n", "declares `user`, which is outside its part"},
		{"\n", "caveat other(a int) { a > 0 }\n", "declares `other`"},
		{"\n", "use partial\npartial owned {}\n", "declares `owned`"},
		{"file = clerk", "file = typo", "schema line 13, column 20: definition `billing/account` has no"},
		{"\n", "use self\n\n\ndefinition billing/first { relation one: nobody }\n", "schema line 4, column 42"},
		{"file = clerk", "file = clerk - admin->typo", "excludes nobody"},
	} {
		if _, err := merge(company, strings.Replace(billingPart, c[0], c[1], 1)); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q: %v", c[1], c[0], err)
		}
	}
}

func TestACaveatIsComparedByMoreThanItsLayout(t *testing.T) {
	const part = "caveat billing/paid(account any) { -(account.debt) > -5.0 }\n"
	whole := part + "definition user {}\ndefinition doc { relation viewer: user with billing/paid }"
	for edit, same := range map[[2]string]bool{{"-(account.debt)", "(-account).debt"}: false, {"5.0", "5"}: false, {" > ", " /* a */ >\n"}: true} {
		if _, err := merge(whole, strings.Replace(part, edit[0], edit[1], 1)); same != (err == nil) || (!same && !strings.Contains(err.Error(), "redefines the caveat")) {
			t.Errorf("with %q: %v", edit[1], err)
		}
	}
}

func TestAPartCannotAlterOthersThroughAPartial(t *testing.T) {
	old := must.Get(schema.Load(company))
	for _, body := range []string{"", "relation owner: user | user:*", "relation owner: user; relation more: user"} {
		part := must.Get(schema.ParsePart("use partial\npartial owned {"+body+"}", func(name string) bool { return name == "owned" }))
		if _, err := part.Merge(old, schema.Free); err != nil {
			t.Errorf("while nobody includes it: %v", err)
		}
		including := must.Get(schema.Load(strings.Replace(company, "relation viewer", "...owned\nrelation viewer", 1)))
		if _, err := part.Merge(including, schema.Free); err == nil || !strings.Contains(err.Error(), "would alter `docs/doc#") {
			t.Errorf("with %q: %v", body, err)
		}
	}
}

func FuzzMerge(f *testing.F) {
	f.Add(company, billingPart)
	f.Add("", "definition billing/one {}")
	f.Add(company[:len(beforeBilling)], "// Dropped.\r\nuse expiration\r\ndefinition billing/one { relation aaa: user with expiration } // kept\n// Dropped.")
	f.Add("definition aaa {} definition billing/one {} // c\n definition bbb {}; definition billing/two {};definition ccc {} // end", "definition billing/two {}")
	f.Add("use partial\npartial billing/one {}\nuse self\ndefinition user {}", "use self; definition billing/two { permission own = self }")
	f.Add("definition user {} // no line feed", "definition billing/one {}")
	f.Add("definition billing/one {}", "")
	f.Fuzz(func(t *testing.T, whole, part string) {
		old, err := schema.Load(whole)
		if err != nil {
			return
		}
		next, err := merge(old.Text, part)
		if err != nil {
			return
		}
		others := func(text string) (kept []string) {
			for _, s := range must.Get(schema.Statements(text, schema.Free)) {
				if !s.IsUse() && !ownsBilling(s.Name) {
					kept = append(kept, strings.TrimSpace(s.Text))
				}
			}
			return kept
		}
		if before, after := others(old.Text), others(next.Text); !slices.Equal(before, after) {
			t.Fatalf("others' text was %q, and is %q", before, after)
		}
		if again, err := merge(next.Text, part); err != nil || again.Text != next.Text {
			t.Fatalf("a second merge into %q gives %+v, %v", next.Text, again, err)
		}
		if _, err := merge(next.Text, must.Get(schema.Extract(next.Text, ownsBilling))); err != nil {
			t.Fatalf("the part of %q cannot be written back: %v", next.Text, err)
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	for _, teams := range []int{10, 1000, 10_000} {
		var text strings.Builder
		text.WriteString(company + "\n")
		for i := range teams {
			fmt.Fprintf(&text, "definition team%d/doc {\n\trelation account: billing/account\n\trelation viewer: user\n\tpermission view = viewer + account->access\n}\n", i)
		}
		old, part := must.Get(schema.Load(text.String())), must.Get(schema.ParsePart(billingPart, ownsBilling))
		b.Run(fmt.Sprint(teams), func(b *testing.B) {
			for b.Loop() {
				must.Get(part.Merge(old, schema.Free))
			}
		})
	}
}
