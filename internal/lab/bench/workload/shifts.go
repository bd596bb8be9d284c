package workload

import (
	_ "embed" // For the schema.
	"slices"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
)

//go:embed shifts.zed
var shiftsSchema string

// shifts has conditions on nesting. A hospital has 3,000 teams in five levels, each holding five of the level below,
// and half of those edges hold only during a shift. A chart is open to a small team and to a department of 150 or 700 teams.
func shifts(spec Spec) design {
	hospitals, scale := alike(spec, 200_000)
	user := &kind{typeName: "user", ids: addresses, count: perUser(1)}
	team := &kind{typeName: "team", ids: uuids, count: perUser(0.375)}
	chart := &kind{typeName: "chart", ids: uuids, count: perUser(7.3)}

	nesting := newLevels(60, 24, 10, 4, 2)
	members := &link{relation: "member", to: user, size: exactly(6), even: true, grants: anyPermission, weight: 1}
	subteams := &link{relation: "member", to: team, subjectRelation: "member", size: exactly(5), pool: nesting.before, even: true, grants: anyPermission, weight: 5}
	team.links = []*link{members, subteams}

	careTeam := &link{relation: "care_team", to: team, subjectRelation: "member", size: exactly(1), pool: nesting.only(1), even: true, grants: view | edit, weight: 2}
	chart.links = []*link{
		{relation: "physician", to: user, size: exactly(1), grants: view | edit, weight: 1}, careTeam,
		{
			relation: "department", to: team, subjectRelation: "member", size: exactly(1), even: true, grants: view, weight: 2,
			pool: func(o Object, own pool) pool { return nesting.span(3+o.index()%2, own) },
		},
		{relation: "barred", to: user, size: some(0.02, 0)},
	}

	contexts := make([]map[string]any, 24)
	for hour := range contexts {
		contexts[hour] = map[string]any{"hour": float64(hour)}
	}
	var stored [3]string
	for i := range stored {
		hours := &structpb.Struct{Fields: map[string]*structpb.Value{"from": structpb.NewNumberValue(float64(6 * i)), "until": structpb.NewNumberValue(float64(6*i + 12))}}
		stored[i], _ = tuple.EncodeContext(hours) // Numbers always marshal.
	}
	newChart := madeLike(chart)
	checks := &source{resources: chart, allowed: 0.85, strangers: user, apart: 0.2}
	return design{
		schema:      shiftsSchema,
		divisions:   slices.Repeat([]int{int(8000 * scale)}, hospitals),
		permissions: []permission{{"view", 0.8}, {"edit", 0.2}},
		contexts:    contexts,
		payload: func(k tuple.Key, draw uint64) tuple.Payload {
			if k.Relation != "member" || k.Subject.Relation == "" || draw%2 == 0 {
				return tuple.Payload{}
			}
			return tuple.Payload{Caveat: "on_shift", Context: stored[draw/2%uint64(len(stored))]}
		},
		kinds:   []*kind{user, team, chart, newChart},
		sources: []*source{checks},
		actions: []*action{
			{operation: create, source: checks, on: chart, made: newChart, share: 0.3},
			{operation: move, source: checks, on: chart, links: []*link{careTeam}, share: 0.3},
			{operation: move, source: checks, on: team, links: []*link{members}, pass: 0.5, share: 0.3},
			{operation: move, source: checks, on: team, links: []*link{subteams}, pass: 0.5, share: 0.1},
		},
	}
}
