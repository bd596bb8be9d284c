package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
)

// Secret is one of the secrets of a key that has several, as during a rotation.
type Secret struct {
	Key string `json:"key"`
	// Line is where the key file of the first node that has the secret gives it, or zero if --key does.
	Line int `json:"line"`
	// Nodes counts the nodes that answered and have it beside another.
	Nodes int `json:"nodes"`
	// IdleSeconds is for how long none of those is known to have seen it. Used says that one did before that.
	IdleSeconds int64 `json:"idle_seconds"`
	Used        bool  `json:"used"`
}

// secretsOf joins the nodes' accounts. A node that has restarted remembers nothing from before, which shortens the idle time.
func secretsOf(nodes *controller.Status) []Secret {
	byID := map[[8]byte]Secret{}
	for _, region := range nodes.Regions {
		for _, n := range region.Nodes {
			for _, use := range n.Secrets {
				idle := int64(use.Idle / time.Second)
				s, known := byID[use.ID]
				if !known {
					s = Secret{Key: use.Key, Line: use.Line, IdleSeconds: idle}
				}
				s.Nodes, s.IdleSeconds, s.Used = s.Nodes+1, min(s.IdleSeconds, idle), s.Used || use.Used
				byID[use.ID] = s
			}
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b Secret) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Line, b.Line)) })
}

func (r *Report) nodeCount() (count int) {
	for _, region := range r.Regions {
		count += len(region.Nodes)
	}
	return count
}

func (s Secret) describe(nodes int) string {
	where, when := fmt.Sprint("on line ", s.Line), "has not been used in %v"
	if s.Line == 0 {
		where = "of --key"
	}
	if s.Used {
		when = "was last used %v ago"
	}
	return fmt.Sprintf("Key %s: the secret %s "+when+", and is on %d of %d nodes.", s.Key, where, time.Duration(s.IdleSeconds)*time.Second, s.Nodes, nodes)
}
