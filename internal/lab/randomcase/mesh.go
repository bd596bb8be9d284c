package randomcase

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
)

// MeshSchema is that of a Mesh, for a text that starts with "use expiration" and defines users. Bars mean nothing in it.
const MeshSchema = `
caveat senior(level int) { level > 3 }
definition team {
	relation member: user | user:* | user with senior | user with expiration | team#within | team#within with senior | team#within with expiration
	permission within = member
}
definition shelf {
	relation parent: shelf
	relation reader: user | team#within
	relation barred: team#within
	permission read = reader + parent->read
}
definition book {
	relation place: shelf
	relation banned: team#within
	permission read = place->read - banned
}`

// A mesh has hierarchies of teams, each team with meshFanOut of the next level. Bridges join any two teams.
const (
	meshHierarchies, meshLevels, meshWidth, meshFanOut = 2, 6, 8, 3

	meshTeams, meshBridges            = meshHierarchies * meshLevels * meshWidth, 12
	meshUsers, meshShelves, meshBooks = 24, 12, 12
)

// Mesh draws from a graph that is just large enough for a search to go from both ends. Its bridges come and go, and
// make cycles and join the hierarchies, so labels are flooded and worn. It keeps no state, so many clients may edit one.
type Mesh struct{ *rand.Rand }

// meshRows holds every relationship that a mesh can have, by class. The odds say how often, of six, one exists.
var meshRows = func() (classes [4]struct {
	odds int
	rows []tuple.Tuple
},
) {
	add := func(class, odds int, format string, args ...any) {
		classes[class].odds, classes[class].rows = odds, append(classes[class].rows, tuple.MustParse(fmt.Sprintf(format, args...)))
	}
	const nesting, bridges, members, grants = 0, 1, 2, 3
	fixed := rand.New(rand.NewPCG(0, 0))
	for team := range meshTeams {
		for i := 0; i < meshFanOut && team/meshWidth%meshLevels < meshLevels-1; i++ {
			add(nesting, 5, "team:%d#member@team:%d#within", team, (team/meshWidth+1)*meshWidth+(team*meshFanOut+i)%meshWidth)
		}
	}
	for i := range meshBridges {
		add(bridges, 1, "team:%d#member@team:%d#within", i*meshTeams/meshBridges, fixed.IntN(meshTeams))
	}
	for user := range meshUsers {
		add(members, 5, "team:%d#member@user:%d", meshTeams-1-user*meshTeams/meshUsers, user)
	}
	add(members, 5, "team:3#member@user:*")
	for shelf := range meshShelves {
		add(grants, 4, "shelf:%d#parent@shelf:%d", shelf, shelf/4*4+(shelf+1)%4)
		add(grants, 4, "shelf:%d#reader@team:%d#within", shelf, shelf/4*meshTeams/3+fixed.IntN(2*meshWidth))
		add(grants, 4, "shelf:%d#reader@user:%d", shelf, fixed.IntN(meshUsers))
		add(grants, 4, "shelf:%d#barred@team:%d#within", shelf, fixed.IntN(meshTeams))
	}
	for book := range meshBooks {
		add(grants, 4, "book:%d#place@shelf:%d", book, book%meshShelves)
		add(grants, 4, "book:%d#banned@team:%d#within", book, fixed.IntN(meshTeams))
	}
	return classes
}()

// update sets or removes a relationship. Some that it sets have a condition, or expire soon after now or just before.
func (m Mesh) update(t tuple.Tuple, odds int, now time.Time) tuple.Update {
	u := tuple.Update{Tuple: t, Delete: m.IntN(6) >= odds}
	switch chance := m.IntN(32); {
	case u.Delete || t.Resource.Type != "team" || t.Subject.ID == tuple.Wildcard:
	case chance == 0 || (chance > 27 && t.Subject.Type == "user"):
		u.Caveat = "senior"
	case chance < 4:
		u.Expires = tuple.TimeOf(now.Add(time.Duration(m.IntN(12)-2) * time.Second))
	}
	return u
}

// Graph returns one write that makes a whole mesh.
func (m Mesh) Graph(now time.Time) (updates []tuple.Update) {
	for _, class := range meshRows {
		for _, t := range class.rows {
			updates = append(updates, m.update(t, class.odds, now))
		}
	}
	return updates
}

// Edits returns up to so many updates of distinct relationships.
func (m Mesh) Edits(count int, now time.Time) (updates []tuple.Update) {
	for range count {
		class := &meshRows[m.IntN(len(meshRows))]
		t := class.rows[m.IntN(len(class.rows))]
		if !slices.ContainsFunc(updates, func(u tuple.Update) bool { return u.Key == t.Key }) {
			updates = append(updates, m.update(t, class.odds, now))
		}
	}
	return updates
}

// Rows returns relationships for an import that may overwrite.
func (m Mesh) Rows(now time.Time) (rows []tuple.Tuple) {
	for _, u := range m.Graph(now) {
		if !u.Delete {
			rows = append(rows, u.Tuple)
		}
	}
	return rows
}

// Query returns a check of a team, a shelf or a book.
func (m Mesh) Query() reference.Query {
	resources := [...]string{
		fmt.Sprintf("team:%d#member", m.IntN(meshHierarchies)*meshLevels*meshWidth+m.IntN(2*meshWidth)),
		fmt.Sprintf("shelf:%d#read", m.IntN(meshShelves)), fmt.Sprintf("book:%d#read", m.IntN(meshBooks)),
	}
	t := tuple.MustParse(fmt.Sprintf("%s@user:%d", resources[m.IntN(len(resources))], m.IntN(meshUsers)))
	q := reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
	if level := m.IntN(8); level > 1 {
		q.Context = map[string]any{"level": float64(level)}
	}
	return q
}
