package api

import (
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestAMessageIsOverwrittenOnlyIfNoCheckCouldKeepItsStrings(t *testing.T) {
	for name, c := range map[string]struct {
		prompt         int
		reported, kept bool
	}{
		"all answered at once": {prompt: 2},
		"one waited":           {prompt: 1, kept: true},
		"reported as slow":     {prompt: 2, reported: true, kept: true},
	} {
		b := &streamBatch{pool: new(sync.Pool), queries: make([]checkstream.Query, 2), prompt: make([]promptAnswer, c.prompt), reported: c.reported}
		first := b.hold([]byte("first"))
		b.users.Store(1)
		b.release()
		if later := b.hold([]byte("later")); later != "later" || (first == "first") != c.kept {
			t.Errorf("%s: the messages are now %q and %q", name, first, later)
		}
	}
}
