package sequence

import (
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestASchemaWaitsForTheWritesThatTheLastOneRejected(t *testing.T) {
	made := func(id byte, kind change.Kind, readAt tuple.Revision, ticket uint64) *change.Proposal {
		return &change.Proposal{ID: change.RequestID{id}, ReadAt: readAt, Ticket: ticket, Body: change.Body{Kind: kind, Text: string(rune(id))}}
	}
	for name, c := range map[string]struct {
		last []*change.Proposal
		want []change.RequestID
	}{
		"until all are made again": {[]*change.Proposal{made(7, change.Write, 1, 7)}, []change.RequestID{{7}, {5}}},
		"or its time is up":        {nil, []change.RequestID{{5}}},
	} {
		l := newPipeline(t)
		const rival = 11 // Its reservation is the oldest.
		l.propose(made(1, change.Schema, 0, 0), made(2, change.Schema, 0, rival), made(3, change.Write, 0, 0), made(4, change.Write, 0, 0))
		if b := l.propose(made(5, change.Schema, 1, rival), made(6, change.Write, 1, 5)); !slices.Equal(b.IDs, []change.RequestID{{6}}) || len(b.Verdicts) > 0 {
			t.Fatalf("%s: the first retry gave the records %v and the verdicts %v", name, b.IDs, b.Verdicts)
		}
		if c.last == nil {
			l.elapsed = retriesLife
		}
		if b := l.propose(c.last...); !slices.Equal(b.IDs, c.want) || len(l.sequencer.reserved.all) > 0 {
			t.Errorf("%s: the records are %v, and the reservations %+v", name, b.IDs, l.sequencer.reserved)
		}
	}
}
