// Package workload makes the benchmark's data and traffic.
//
// Everything is a pure function of a Spec. An object's tuples are computed from its number when they
// are asked for, a check from one random number, and a write from an Edit of a few bytes. So a data
// set of any size takes no memory, any machine can load any part of it, and a record of a run needs
// to name its writes rather than hold them.
package workload

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Spec names a data set.
type Spec struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	// Tuples is the size aimed at, without the scenarios' data.
	Tuples int64 `json:"tuples"`
}

// design describes a workload: its schema, its kinds of object and its traffic.
type design struct {
	schema string
	// divisions holds the number of users in each division.
	divisions []int
	// permissions are asked about in the given shares. Bit i of a mask stands for permissions[i].
	permissions []permission
	// contexts, if any, are the caveat contexts that checks carry, and payload gives a tuple's caveat.
	contexts []map[string]any
	payload  func(k tuple.Key, draw uint64) tuple.Payload
	// kinds starts with the users.
	kinds []*kind
	// sources starts with the ordinary checks.
	sources []*source
	actions []*action
	// scenarios are the workload's own that need no data.
	scenarios []string
	// containers, if set, names each type of container, and its relation that holds the members.
	containers map[string]string
}

type permission struct {
	name  string
	share float64
}

// kind is a population of objects whose tuples are drawn alike. Several kinds may share a type.
type kind struct {
	typeName string
	// ids is the same for all kinds of a type.
	ids idStyle
	// scenario is the scenario whose data this is, or empty for the base data.
	scenario string
	// count is the population in one division.
	count func(division, users int) int
	links []*link

	id int
	// firstContainer numbers the kind's first object among all containers.
	firstContainer int
	// starts[d] is the population of all divisions before d.
	starts []int
	// walks holds each link as often as its weight.
	walks []*link
}

func (k *kind) in(division int) int { return k.starts[division+1] - k.starts[division] }
func (k *kind) total() int          { return k.starts[len(k.starts)-1] }

// nth returns an object by its position among all divisions.
func (k *kind) nth(n int) Object {
	division := sort.SearchInts(k.starts, n+1) - 1
	return pack(k.id, division, n-k.starts[division])
}

func perUser(n float64) func(int, int) int {
	return func(_, users int) int { return max(1, int(n*float64(users))) }
}

func perDivision(n int) func(int, int) int { return func(int, int) int { return n } }

// perOrg places one object in the first division of each organization.
func perOrg(division, _ int) int { return 1 - division%2 }

// World is one data set and its traffic. It is immutable.
//
// An organization is two divisions, 2n and 2n+1, which share their administrators and
// organization-wide grants and little else. A user of the other division is the typical near miss:
// as well connected as an allowed user, and usually denied.
type World struct {
	design
	spec           Spec
	key            uint64
	forms          []form
	strides        [256]int
	containerCount int
}

const (
	minTuples   = 10_000
	maxTuples   = 30_000_000_000
	minOrgUsers = 100
)

func designs() map[string]func(Spec) design {
	return map[string]func(Spec) design{
		"quillhouse": quillhouse, "conditional": conditional, "records": records, "roles": roles, "library": library,
		"long-names": longNames, "broadcast": broadcast, "bindings": bindings,
		"mesh": mesh{}.design, "mesh-cycles": mesh{cycles: true}.design, "mesh-linked": mesh{linked: true}.design,
		"mesh-tangled": mesh{cycles: true, linked: true}.design,
		"wiki":         wiki, "shifts": shifts, "portal": portal,
	}
}

// Names lists the workloads.
func Names() []string { return slices.Sorted(maps.Keys(designs())) }

// New returns the world that the spec names.
func New(spec Spec) (*World, error) {
	build, ok := designs()[spec.Workload]
	if !ok {
		return nil, fmt.Errorf("there is no workload %q; choose from %s", spec.Workload, strings.Join(Names(), ", "))
	}
	if spec.Tuples < minTuples || spec.Tuples > maxTuples {
		return nil, fmt.Errorf("a data set has from %d to %d tuples, not %d", minTuples, int64(maxTuples), spec.Tuples)
	}
	w := &World{design: build(spec), spec: spec, key: mix(mix(spec.Seed) + uint64(spec.Tuples))}
	for id, k := range w.kinds {
		k.id = id
		k.starts = make([]int, len(w.divisions)+1)
		for d, users := range w.divisions {
			k.starts[d+1] = k.starts[d] + k.count(d, users)
		}
		if w.containers[k.typeName] != "" {
			k.firstContainer, w.containerCount = w.containerCount, w.containerCount+k.total()
		}
		for i, l := range k.links {
			l.salt = mix(w.key + uint64(i))
			l.form = w.intern(form{l.relation, l.subjectRelation})
			for range l.weight {
				k.walks = append(k.walks, l)
			}
		}
	}
	for _, s := range w.sources {
		s.ranks = newZipf(s.resources.total())
	}
	for i, p := 0, int64(1<<31+1); i < len(w.strides); p += 1_000_003 {
		if big.NewInt(p).ProbablyPrime(0) {
			w.strides[i] = int(p)
			i++
		}
	}
	return w, nil
}

// organizations splits the users into organizations by Zipf's law, largest first, and each in two divisions.
func organizations(total int64) []int {
	users := int(total)
	largest := float64(users) / (1 + math.Log(max(1, float64(users)/1000)))
	var sizes []int
	for rank := 1.0; len(sizes) == 0 || users >= minOrgUsers; rank++ {
		size := max(minOrgUsers, min(users, int(largest/rank)))
		sizes = append(sizes, size/2, size-size/2)
		users -= size
	}
	return sizes
}

// alike splits a data set into an even number of divisions of about the given size, and returns how
// many there are and how large each is in proportion to that.
func alike(spec Spec, tuples float64) (divisions int, scale float64) {
	divisions = 2 * max(1, int(math.Round(float64(spec.Tuples)/tuples/2)))
	return divisions, float64(spec.Tuples) / tuples / float64(divisions)
}

// Spec returns what the world was made from.
func (w *World) Spec() Spec { return w.spec }

// Schema returns the text of the world's schema.
func (w *World) Schema() string { return w.schema }

// Scenarios lists the scenarios that can be added to the world's traffic.
func (w *World) Scenarios() []string {
	names := append([]string{Cold, HeavyWrites, Onboarding}, w.scenarios...)
	for _, k := range w.kinds {
		if k.scenario != "" && !slices.Contains(names, k.scenario) {
			names = append(names, k.scenario)
		}
	}
	slices.Sort(names)
	return names
}

// CheckScenarios reports a name that is not one of the world's scenarios.
func (w *World) CheckScenarios(names []string) error {
	known := w.Scenarios()
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("workload %s has no scenario %q; choose from %s", w.spec.Workload, name, strings.Join(known, ", "))
		}
	}
	return nil
}
