package schema

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

func TestAPartialWithAPrefixCanBeIncluded(t *testing.T) {
	knownbug.Expect(t, "team-cannot-use-its-partial", "expected the end of the line, found `/`", func(t *testing.T) {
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
	})
}
