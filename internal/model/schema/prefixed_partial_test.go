package schema

import (
	"testing"

	"quillhouse.example/pemba/internal/model/format"
)

func TestAPartialWithAPrefixCanBeIncluded(t *testing.T) {
	s, err := Compile(`use partial
			definition user {}
			partial billing/owned { relation owner: user }
			definition billing/account {
				...billing/owned
			}`)
	if err != nil {
		t.Fatal(err)
	}
	if s.Member(Member{Type: "billing/account", Name: "owner"}) == nil {
		t.Error("the definition lacks the partial's relation")
	}
}

// The seventh release's parser stops at the slash, even in a partial that nothing uses.
func TestIncludingAPartialWithAPrefixNeedsFormatSeven(t *testing.T) {
	const declared = "use partial\ndefinition user {}\npartial billing/owned { relation owner: user }\n"
	for text, needs := range map[string]bool{
		declared: false,
		declared + "definition doc { ...billing/owned }": true,
		declared + "partial unused { ...billing/owned }": true,
	} {
		for _, read := range []func(string) (*Schema, error){Compile, Load} {
			s, err := read(text)
			if err != nil {
				t.Fatal(err)
			}
			if before, after := s.CheckFormat(format.Level6), s.CheckFormat(format.Level7); needs != (before != nil) || after != nil {
				t.Errorf("%q gave %v, and then %v", text, before, after)
			}
		}
	}
}
