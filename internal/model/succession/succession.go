// Package succession decides whether a client may leave the history that it uses for another.
//
// A restore, a staging copy and a cluster whose disks were put back all look like the original to a client that has
// lost its connections. So a client moves in only two cases, and neither depends on timing:
//
//   - The other history continues the client's. It is the same log after cold starts, with no fork among them, and it
//     holds the newest token that the client has seen.
//   - The operator has promoted the other history, and that promotion names the client's cluster as replaced.
//
// A client that has no history yet takes the first that it meets, unless that awaits a promotion.
//
// A promotion gives its cluster a new ID, and names only IDs that existed before it. So a client that has followed a
// promotion is not led away by a later copy of the same promotion, or back to the cluster that it left.
package succession

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// ID names a cluster for operators, as in 9f3a1c22-00000000. A restart keeps it, and a fork or a promotion changes its
// second half. In a list of replaced clusters, a first half alone stands for the IDs that a backup's cluster had had by then.
type ID string

var idPattern = regexp.MustCompile(`^[0-9a-f]{8}-[0-9a-f]{8}$`)

// ParseID reads an ID that an operator has given.
func ParseID(text string) (ID, error) {
	if text = strings.TrimSpace(text); !idPattern.MatchString(text) {
		return "", fmt.Errorf("%.40q is not a cluster's ID, such as 9f3a1c22-00000000; `pemba status` shows the ID", text)
	}
	return ID(text), nil
}

// FirstID returns the ID with which the cluster of a name was founded.
func FirstID(cluster string) ID { return idOf(cluster, 0) }

func idOf(cluster string, number uint32) ID {
	return ID(fmt.Sprintf("%s-%08x", token.ShortName(cluster), number))
}

// family returns the ID's first half.
func (id ID) family() ID {
	family, _, _ := strings.Cut(string(id), "-")
	return ID(family)
}

// Identity is what a cluster tells its clients of itself.
type Identity struct {
	ID ID
	// Since is the revision from which the cluster has had that ID, or zero for its first.
	Since tuple.Revision
	// Replaces is empty unless the cluster has been promoted since its last fork or restore.
	Replaces []ID
}

// Succeeds reports whether the cluster has been promoted in place of another, to which it has a given relation.
func (i Identity) Succeeds(other ID, relation Relation) bool {
	return (relation != Trails && slices.Contains(i.Replaces, other)) || (relation == Restores && slices.Contains(i.Replaces, other.family()))
}

// Satisfies reports whether a client that is pinned to an ID, and has seen nothing yet, may start with the cluster.
// Such a client cannot show when that ID began. A backup is known to be no older than its cluster's first ID alone.
func (i Identity) Satisfies(pin ID) bool {
	relation := Differs
	if pin == pin.family()+"-00000000" {
		relation = Restores
	}
	return i.ID == pin || i.Succeeds(pin, relation)
}

// Promotion is the operator's word that a cluster has taken the place of others. The placement holds the latest.
// The zero value stands for the cluster's founding.
type Promotion struct {
	// Number is random, and is the second half of the cluster's ID.
	Number uint32 `cbor:"1,keyasint"`
	// After is the revision at which it was proposed, which is of the same epoch.
	After tuple.Revision `cbor:"2,keyasint"`
	// Replaces has the newest first.
	Replaces []ID `cbor:"3,keyasint"`
	// Origin is a digest of the cluster's lineage at the time. A promotion by version 7 has none.
	Origin uint32 `cbor:"4,keyasint,omitempty"`
}

// MaxReplaced keeps a greeting within the 4 KiB that some balancers allow for a response's headers.
const MaxReplaced = 64

// Cluster is what a node knows of its cluster's past.
type Cluster struct {
	Name      string
	Epochs    token.Epochs
	Lineage   token.Lineage
	Promotion Promotion
}

// Identity returns the cluster's. A fork ends the promotion before it, so a staging copy does not inherit one.
// So does a restore into a cluster that was promoted while it was empty.
func (c Cluster) Identity() Identity {
	if forks := c.Epochs.ForksAfter(c.Promotion.After); len(forks) > 0 {
		last := forks[len(forks)-1]
		return Identity{ID: idOf(c.Name, uint32(last.ID)), Since: last.First}
	}
	own := Identity{ID: idOf(c.Name, c.Promotion.Number), Since: c.Promotion.After}
	if c.Promotion.Origin == 0 || c.Promotion.Origin == c.origin() {
		own.Replaces = c.Promotion.Replaces
	}
	return own
}

// origin is never zero.
func (c Cluster) origin() uint32 { return crc32.ChecksumIEEE([]byte(c.Lineage)) | 1 }

// AwaitsPromotion reports whether the cluster has been restored or has forked, and has not been
// promoted since. It may then lack writes, and only the operator knows whether it is a drill.
func (c Cluster) AwaitsPromotion() bool {
	return len(c.Epochs.ForksAfter(c.Promotion.After)) > 0 || (c.Lineage != "" && len(c.Identity().Replaces) == 0)
}

// SuitsNewClient reports whether a client that has met no cluster takes this one. Its pin may be empty.
func (c Cluster) SuitsNewClient(pin ID) bool {
	own := c.Identity()
	return own.ID == pin || (!c.AwaitsPromotion() && (pin == "" || own.Satisfies(pin)))
}

// Promote returns a promotion in place of the named clusters or, if none is named, of those that the data came from.
// It returns false if the same has been declared since the last cold start.
func (c Cluster) Promote(number uint32, after tuple.Revision, named []ID) (_ Promotion, isNews bool) {
	own := c.Identity()
	if len(named) == 0 {
		named = c.predecessors()
	}
	isUnnamed := func(id ID) bool { return id != own.ID && !slices.Contains(own.Replaces, id) }
	if len(own.Replaces) > 0 && c.Promotion.After >= c.Epochs.Last().First && !slices.ContainsFunc(named, isUnnamed) {
		return c.Promotion, false
	}
	// The cluster's own ID is replaced too. Disks that were put back from snapshots have it in common with those that were lost.
	var replaces []ID
	for _, id := range slices.Concat([]ID{own.ID}, named, own.Replaces) {
		if !slices.Contains(replaces, id) && len(replaces) < MaxReplaced {
			replaces = append(replaces, id)
		}
	}
	return Promotion{Number: number, After: after, Replaces: replaces, Origin: c.origin()}, true
}

// predecessors returns the IDs that the cluster has had or replaced, and the clusters that it was restored from.
func (c Cluster) predecessors() (ids []ID) {
	for _, fork := range slices.Backward(c.Epochs.ForksAfter(c.Promotion.After)) {
		ids = append(ids, idOf(c.Name, uint32(fork.ID)))
	}
	ids = append(ids, idOf(c.Name, c.Promotion.Number))
	for _, ancestor := range slices.Backward(c.Lineage.Ancestors()) {
		ids = append(ids, ID(ancestor))
	}
	return append(ids, c.Promotion.Replaces...)
}

// Relation is how a node's history stands to a client's. Its values are sent.
type Relation string

// The relations.
const (
	// Continues says that the node's history is the client's after cold starts, and has lost nothing that the client has seen.
	Continues Relation = "continues"
	// Trails says that the client has used this very history since its promotion, and has seen writes that it now lacks.
	Trails Relation = "trails"
	// Restores says that the node is of another cluster, and that any backup of the client's which it was restored from
	// was taken once that had its present ID.
	Restores Relation = "restores"
	// Differs is any other relation.
	Differs Relation = "differs"
)

// RelationTo judges a client that has used one of this cluster's epochs. It is told whether the log holds the client's newest token.
func (c Cluster) RelationTo(epoch token.EpochID, holdsNewest bool) Relation {
	began, found := c.Epochs.Beginning(epoch)
	switch {
	case !found || len(c.Epochs.ForksAfter(began)) > 0:
		return Differs
	case holdsNewest:
		return Continues
	case began >= c.Epochs.Through(c.Promotion.After).Last().First:
		return Trails
	}
	return Differs
}
