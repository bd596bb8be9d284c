package token

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Term 2 left a revision 100, which a copy of the disks commits. In the real log, term 3 replaced it, and format 4 then
// forgot where term 2 ended.
func TestACopysTokenOfATermThatFormat4MergedIsRefused(t *testing.T) {
	knownbug.Expect(t, "copys-token-passes-after-merge", "the copy's token passes", func(t *testing.T) {
		terms := Terms{{First: 1, Number: 2}}
		copys := terms.Stamp(100)
		for i := range 2 * RecentTerms {
			if terms = terms.Then(Term{First: tuple.Revision(100 + i), Number: uint32(3 + i)}); terms.Has(copys) {
				t.Fatalf("the copy's token passes after %d elections", i+1)
			}
		}
	})
}

// Before format 4 no leader began a term. A copy commits its own revision 100, and only then begins an epoch.
func TestALostWritesTokenFromBeforeTermsIsRefused(t *testing.T) {
	knownbug.Expect(t, "old-tokens-name-no-term", "the lost write's token passes", func(t *testing.T) {
		lost, putBack := Terms{}.Stamp(100), Terms{{First: 101, Epoch: 7}}
		if putBack.Has(lost) {
			t.Fatal("the lost write's token passes")
		}
	})
}
