package placement_test

import (
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/placement"
)

func TestCopiesOutnumberAnyMinorityOfAllTheRegions(t *testing.T) {
	for _, c := range []struct {
		nodes, voters string
		needed        int
	}{
		{"a", "a", 1}, {"a", "z", 1}, {"ab", "a", 2}, {"abc", "abc", 2}, {"abcde", "abc", 3},
		{"a", "abc", 2}, {"ab", "abc", 2}, {"abc", "abcde", 3}, {"ab", "abcde", 3}, {"ade", "abc", 3},
		{"abc", "aabc", 2}, {"abc", "abcd", 2}, // A voter is being replaced.
	} {
		var members []placement.Member
		for region := range strings.SplitSeq(c.nodes, "") {
			members = append(members, placement.Member{Name: region, Region: region})
		}
		copies := must.Get(placement.New(members)).Copies(strings.Split(c.voters, ""))
		if err := copies.CheckLayout(); copies.Needed() != c.needed || (err == nil) != (len(c.nodes) >= c.needed) {
			t.Errorf("nodes in %s and voters in %s need %d copies, want %d: %v", c.nodes, c.voters, copies.Needed(), c.needed, err)
		}
	}
}
