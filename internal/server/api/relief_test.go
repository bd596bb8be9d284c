package api

import (
	"maps"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/server/front"
)

func TestClientsMoveOnlyToPeersThatDoAsMuchAndHaveRoom(t *testing.T) {
	own := front.Traffic{PerSecond: 50_000, Load: 1, Sources: []front.Source{"spread", "pinned"}}
	peer := func(perSecond, load float64, keepsUp bool) *report {
		return &report{front.Traffic{PerSecond: perSecond, Load: load, Sources: []front.Source{"spread", "another"}}, keepsUp}
	}
	roomy := peer(48_000, 0.3, true)
	for name, test := range map[string]struct {
		reports []*report
		moves   bool
	}{
		"this node is starved":          {[]*report{roomy, roomy, roomy}, true},
		"so is one other":               {[]*report{roomy, peer(50_000, 1, false), roomy}, true},
		"one other does not answer":     {[]*report{roomy, nil, roomy}, true},
		"half of the others do not":     {[]*report{roomy, nil}, false},
		"all are behind":                {slices.Repeat([]*report{peer(50_000, 0.3, false)}, 3), false},
		"all are about to be":           {slices.Repeat([]*report{peer(50_000, 0.9, true)}, 3), false},
		"the flood is aimed here":       {slices.Repeat([]*report{peer(10_000, 0.1, true)}, 3), false},
		"the only peer can take all":    {[]*report{roomy}, true},
		"the only peer could not":       {[]*report{peer(50_000, 0.6, true)}, false},
		"this is the region's only one": {nil, false},
	} {
		var want []front.Source
		if test.moves {
			want = []front.Source{"spread"}
		}
		if got := slices.Collect(maps.Keys(sourcesToMove(own, test.reports, len(test.reports)))); !slices.Equal(got, want) {
			t.Errorf("%s: %v would be sent away", name, got)
		}
	}
}
