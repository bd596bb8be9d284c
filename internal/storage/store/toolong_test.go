package store

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/storage/segment"
)

func TestAnObjectThatWasWrittenCanBeRead(t *testing.T) {
	knownbug.Expect(t, "object-past-its-limit", "divide them among several objects", func(t *testing.T) {
		s := groupsStore(t)
		s.Layers().maxListBytes = 1000
		writeRange(s, subgroup, 0, 100, false)
		must.Do(s.mergeBase(t.Context(), allSlots, func() {}))
		if _, _, _, err := s.Read(s.Layers(), refOf(s, "group", "top"), s.Applied(), new(segment.ListReader)); err != nil {
			t.Fatal(err)
		}
	})
}
