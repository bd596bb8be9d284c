package workload

import "strings"

// broadcast is quillhouse with bans on folders. Half of all checks are on the documents of one folder, which
// has 100,000 direct viewers and as many bans among 500,000 further users, changed 1,000 times a second.
// All of that shrinks in proportion below a million tuples.
func broadcast(spec Spec) design {
	scale := min(1, float64(spec.Tuples)/1_000_000)
	spec.Tuples -= int64(240_000 * scale)
	d, base := documentService(spec)
	d.schema = strings.NewReplacer(
		"\tpermission edit = owner + editor + parent->edit + org->admin\n", "\tpermission edit = (owner + editor + parent->edit + org->admin) - banned\n",
		"\tpermission view = owner + editor + viewer + parent->view + org->admin\n", "\tpermission view = (owner + editor + viewer + parent->view + org->admin) - banned\n",
		"| org#member\n", "| org#member\n\trelation banned: user\n",
	).Replace(d.schema)

	user := extra("", base.user, int(500_000*scale), 1)
	folder := extra("", base.folder, 1, 1)
	doc := extra("", base.doc, int(10_000*scale), 1)
	audience := []*link{
		{relation: "viewer", to: user, size: fraction(0.2), grants: view, weight: 1},
		{relation: "banned", to: user, size: fraction(0.2), grants: view},
	}
	folder.links = append([]*link{{relation: "parent", to: base.folder, size: exactly(1)}}, audience...)
	doc.links = append(base.ordinary(), &link{relation: "parent", to: folder, size: exactly(1), grants: view | edit, weight: 1})
	checks := &source{resources: doc, share: 0.5, allowed: 0.9, strangers: user}
	d.kinds = append(d.kinds, user, folder, doc)
	d.sources = append(d.sources, checks)
	d.actions = append(d.actions,
		&action{operation: add, source: checks, on: folder, links: audience, perSecond: 500 * scale},
		&action{operation: remove, source: checks, on: folder, links: audience, perSecond: 500 * scale})
	for _, k := range d.kinds {
		k.ids = map[string]idStyle{"user": addresses, "org": uuids, "group": uuids, "folder": handles, "doc": uuids}[k.typeName]
	}
	return d
}
