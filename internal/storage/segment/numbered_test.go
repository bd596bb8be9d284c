package segment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
)

// numberAll loads and numbers a segment's tables, and returns how many of their lists are then numbered.
func numberAll(t *testing.T, s *Segment, by Numbers) (lists int) {
	for _, table := range s.Tables {
		must.Do(table.Load(t.Context(), func() {}))
		table.Number(by, func() {})
		if table.NeedsNumbers(by) {
			t.Errorf("%q needs the numbers that it has", table.Prefix)
		}
		lists += table.Lists - table.Resident().unnumbered
	}
	return lists
}

func TestListsAreTheSameUnderAnyNumbering(t *testing.T) {
	eachModel(t, func(t *testing.T, _ *rand.Rand, m model, s *Segment) {
		for _, by := range []Numbers{{&randomcase.Numbering{Lacks: 5}, 1}, {&randomcase.Numbering{First: 1 << 31}, 1}, {}} {
			numbered := numberAll(t, s, by)
			if err := compareLists(s, withAbsent(m.lists(testLayout))); err != nil {
				t.Fatal(err)
			}
			if wanted := by.Numbering != nil; len(m) > 1000 && numbered > 0 != wanted {
				t.Errorf("%d lists of %d rows are numbered, and some should be: %v", numbered, len(m), wanted)
			}
		}
	})
}

func TestACopyOfNumberedListsHasTheSameListsAndSizes(t *testing.T) {
	eachModel(t, func(t *testing.T, _ *rand.Rand, m model, s *Segment) {
		otherwise := must.Get(open(m.encode(testLayout)))
		numberAll(t, s, Numbers{new(randomcase.Numbering), 1})
		numberAll(t, otherwise, Numbers{&randomcase.Numbering{First: 1 << 20}, 1})
		for _, like := range []*Segment{s, otherwise} {
			var file bytes.Buffer
			var c Cursor
			w := NewWriter(&file, testLayout)
			w.Like, w.KeepLists = like, true
			c.Reset(s)
			for c.Seek(nil); c.Valid(); {
				w.Copy(&c, nil, false)
			}
			must.Do(w.Finish())
			copied := must.Get(open(file.Bytes()))
			w.HandOver(copied)
			for i, table := range copied.Tables {
				if old := s.Tables[i]; table.Resident() == nil || table.ListBytes != old.ListBytes || table.Entries != old.Entries {
					t.Errorf("%q is not in memory, or has the wrong sizes", table.Prefix)
				}
			}
			if err := compareLists(copied, m.lists(testLayout)); err != nil {
				t.Error(err)
			}
		}
	})
}
