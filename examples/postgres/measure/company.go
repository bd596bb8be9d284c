package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/examples/postgres/library"
)

const (
	departments        = 10
	archive            = departments - 1
	documentsPerFolder = 10
	employees, teams   = 20_000, 2000
)

// company is generated data, and knows the right answers by itself. Each department has a tree with a tenth of the folders.
// The archive's documents are all older than any other.
type company struct {
	seed uint64
	// parents holds each folder's, which comes before it. The first are the departments' roots, and have -1.
	parents   []int
	documents []document
	users     []*user
}

type document struct {
	folder int
	edited int64 // in Unix seconds
}

// user is one whose lists are timed.
type user struct {
	name                                     string
	folders, bannedFolders, shared, withheld []int
}

func generate(seed uint64, documents int) *company {
	random := rand.New(rand.NewPCG(seed, 1))
	c := &company{seed: seed, parents: slices.Repeat([]int{-1}, departments)}
	for i := departments; i < documents/documentsPerFolder; i++ {
		c.parents = append(c.parents, random.IntN(i/departments)*departments+i%departments)
	}
	const year = 365 * 24 * 3600
	for range documents {
		d, age := document{folder: random.IntN(len(c.parents))}, random.Int64N(year)
		if d.folder%departments == archive {
			age += year
		}
		d.edited = 1_800_000_000 - age
		c.documents = append(c.documents, d)
	}
	some := func(count, from, to int) (picked []int) {
		for range count {
			picked = append(picked, from+random.IntN(to-from))
		}
		slices.Sort(picked)
		return slices.Compact(picked)
	}
	folders := len(c.parents)
	c.users = []*user{
		{name: "manager", folders: []int{0}}, {name: "archivist", folders: []int{archive}},
		{name: "engineer", folders: some(20, folders/20, folders/8)}, {name: "director", folders: []int{0, 1, 2, 3, 4}},
	}
	for _, u := range c.users {
		u.bannedFolders, u.shared, u.withheld = some(20, folders/8, folders), some(25, 0, documents), some(50, 0, documents)
	}
	c.users = append(c.users, &user{name: "newcomer"})
	return c
}

// Ids are scattered, as random ones are.
func idOf(number int) string { return fmt.Sprintf("%016x", uint64(number+1)*0x9e3779b97f4a7c15) }

var words = strings.Fields("budget plan launch review hiring roadmap contract invoice design audit survey policy forecast minutes proposal report")

func titleOf(number int) string {
	return fmt.Sprintf("%s %s for project%d", words[number%len(words)], words[number/7%len(words)], number%5003)
}

func (c *company) relationships(yield func(*v1.Relationship) bool) {
	random, more := rand.New(rand.NewPCG(c.seed, 2)), true
	add := func(resource, relation, subject string) {
		more = more && yield(library.Add(resource, relation, subject).GetRelationship())
	}
	for i := range employees {
		add(fmt.Sprint("group:team", i%teams), "member", fmt.Sprint("user:employee", i))
	}
	for i, parent := range c.parents {
		if parent >= 0 {
			add("folder:"+idOf(i), "parent", "folder:"+idOf(parent))
		}
		if random.IntN(2) == 0 {
			add("folder:"+idOf(i), "viewer", fmt.Sprint("group:team", random.IntN(teams), "#member"))
		}
	}
	for i, d := range c.documents {
		add("document:"+idOf(i), "parent", "folder:"+idOf(d.folder))
		add("document:"+idOf(i), "viewer", fmt.Sprint("user:employee", random.IntN(employees)))
	}
	for _, u := range c.users {
		add("group:"+u.name+"s", "member", "user:"+u.name)
		addEach := func(kind string, numbers []int, relation, subject string) {
			for _, i := range numbers {
				add(kind+":"+idOf(i), relation, subject)
			}
		}
		addEach("folder", u.folders, "viewer", "group:"+u.name+"s#member")
		addEach("folder", u.bannedFolders, "banned", "user:"+u.name)
		addEach("document", u.shared, "viewer", "user:"+u.name)
		addEach("document", u.withheld, "banned", "user:"+u.name)
	}
}

// visibleTo returns the ids of the folders that a user may view, and the numbers of the documents, newest first.
func (c *company) visibleTo(u *user) (folders []string, documents []int) {
	sees := make([]bool, len(c.parents))
	for i, parent := range c.parents {
		inherited := parent >= 0 && sees[parent]
		granted := inherited || slices.Contains(u.folders, i)
		if sees[i] = granted && !slices.Contains(u.bannedFolders, i); sees[i] {
			folders = append(folders, idOf(i))
		}
	}
	for i, d := range c.documents {
		if granted := sees[d.folder] || slices.Contains(u.shared, i); granted && !slices.Contains(u.withheld, i) {
			documents = append(documents, i)
		}
	}
	slices.Sort(folders)
	slices.SortFunc(documents, func(a, b int) int {
		if order := cmp.Compare(c.documents[b].edited, c.documents[a].edited); order != 0 {
			return order
		}
		return cmp.Compare(idOf(b), idOf(a))
	})
	return folders, documents
}
