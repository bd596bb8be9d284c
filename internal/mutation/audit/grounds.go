package audit

import (
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// maxGroundsBytes bounds the names of the rows that a write depends on and does not update. The rest go by their lists.
const maxGroundsBytes = 1 << 20

// groundsOf returns filters for all that the updates of some rows depend on: those rows, even the ones that need no
// update, the lists that arrows follow, and the replacements, other roles and bans of those that are put back.
func (u *Undo) groundsOf(rows []*row, updates []tuple.Update, s *schema.Schema) []tuple.Filter {
	var filters []tuple.Filter
	updated, lists := map[*row]bool{}, map[list]bool{}
	for _, update := range updates {
		filters, updated[u.byKey[update.Key]] = append(filters, update.Filter()), true
		if l := listOf(update.Key); u.followed[l.onAnyObject()] {
			lists[l] = true
		}
	}
	named, sizeBytes := map[tuple.Key]bool{}, 0
	dependOn := func(k tuple.Key) {
		if named[k] || updated[u.byKey[k]] {
			return
		}
		sizeBytes += k.SizeBytes()
		if sizeBytes > maxGroundsBytes {
			lists[listOf(k)] = true
		} else {
			filters, named[k] = append(filters, k.Filter()), true
		}
	}
	if slices.ContainsFunc(updates, func(update tuple.Update) bool { return !update.Delete }) {
		for _, r := range u.replacements {
			dependOn(r.Key)
		}
		// A deletion contests even one that is gone, as by the selection or an earlier part, and it then changes no list.
		if slices.ContainsFunc(u.replacements, func(r *row) bool { return !named[r.Key] && !updated[r] }) {
			filters = append(filters, change.NoDeletion())
		}
	}
	for _, r := range rows {
		dependOn(r.Key)
	}
	for _, update := range updates {
		if update.Delete {
			continue
		}
		role := update.Key
		for _, relation := range s.Definition(role.Resource.Type).Relations {
			if u.mayHoldBanOn(update.Key, relation) {
				lists[list{role.Resource, relation.Name}] = true
			}
			if slices.ContainsFunc(relation.Allowed, func(a schema.Allowed) bool { return a.Type == role.Subject.Type && a.Relation == role.Subject.Relation }) {
				role.Relation = relation.Name
				dependOn(role)
			}
		}
	}
	return append(filters, covering(lists)...)
}
