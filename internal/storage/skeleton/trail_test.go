package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Each chain is the only way down, so a trail that is believed past a link that no longer holds gives a wrong answer.
func TestATrailIsTakenOnlyAsFarAsItsLinksHold(t *testing.T) {
	const chains, depth = 2, 40
	synctest.Test(t, func(t *testing.T) {
		w, random, paths := newWorld(t, roomy), rand.New(rand.NewPCG(1, 2)), map[string]int{}
		w.setSchema(`use expiration
caveat is_set(flag bool) { flag }
definition user {}
definition group {
	relation guest: user | group#member
	relation member: user | group#guest | group#member | group#member with is_set | group#member with expiration
}`)
		nesting := func(chain, level int, relation, subjectRelation string) tuple.Update {
			return testcluster.Touch(fmt.Sprintf("group:c%dl%d#%s@group:c%dl%d#%s", chain, level, relation, chain, level+1, subjectRelation))[0]
		}
		var queries []reference.Query
		for chain := range chains {
			for level := range depth {
				w.write([]tuple.Update{nesting(chain, level, "member", "member")})
			}
			w.write(testcluster.Touch(fmt.Sprintf("group:c%dl%d#member@user:low%d", chain, depth, chain), fmt.Sprintf("group:c%dl%d#member@user:high", chain, depth/2)))
			for _, user := range []string{"low0", "low1", "high"} {
				q := query(fmt.Sprintf("group:c%dl0#member@user:%s", chain, user))
				q.Context = map[string]any{"flag": false}
				queries = append(queries, q)
			}
		}
		for round := range 40 {
			chain, level := random.IntN(chains), random.IntN(depth)
			link := nesting(chain, level, "member", "member")
			cut := []tuple.Update{link}
			switch round % 5 {
			case 0:
				cut[0].Delete = true
			case 1:
				cut[0].Caveat = "is_set"
			case 2:
				cut[0].Expires = 1
			case 3:
				cut = []tuple.Update{{Tuple: link.Tuple, Delete: true}, nesting(chain, level, "guest", "member")}
			case 4:
				cut = []tuple.Update{{Tuple: link.Tuple, Delete: true}, nesting(chain, level, "member", "guest")}
			}
			whole := w.head
			w.compareBatch(whole, queries, paths)
			broken := w.write(cut)
			w.compareBatch(whole, queries, paths)
			time.Sleep(time.Duration(random.IntN(2)) * 10 * time.Second) // The edit is folded, or not.
			w.write([]tuple.Update{link})
			w.compareBatch(broken, queries, paths)
			w.compare(broken, queries[random.IntN(len(queries))])
		}
		requirePaths(t, paths, "answer yes", "answer no", "trails")
	})
}
