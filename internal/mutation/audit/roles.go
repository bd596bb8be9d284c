package audit

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// role is another relation that a row's subject had on its object, with an expiry. No record marks that, so it is read
// where other losses are followed.
type role struct {
	tuple.Key
	expires tuple.Time
	of      *row
}

func (r role) key() tuple.Key { return r.Key }

// findRoles notes the roles of each row that may be put back.
func (u *Undo) findRoles(ctx context.Context) error {
	var page []*row
	var at tuple.Revision
	read := func() error {
		if len(page) == 0 {
			return nil
		}
		then, err := u.Replica.At(ctx, at)
		if err != nil {
			return err
		}
		var roles []role
		for _, r := range page {
			roles = append(roles, u.possibleRoles(r, then.Schema)...) // A later schema may have retired them.
		}
		err = eachState(ctx, u, then, roles, func(found role, state replica.Found) {
			if found.expires = state.Payload.Expires; found.expires > found.of.namedAt && !u.tookOver(found, at) {
				found.of.roles = append(found.of.roles, found)
				u.sizeBytes += rowBytes
			}
		})
		page = page[:0]
		return err
	}
	for _, r := range u.rows {
		if !r.before.Exists || r.before == r.left {
			continue
		}
		then := r.base
		if u.selection.Filter.Relation != "" { // A role may have come since, unnoted.
			then = r.firstAt
		}
		if then != at || len(page) >= getRows {
			if err := read(); err != nil {
				return err
			}
		}
		at, page = then, append(page, r)
	}
	return read()
}

// tookOver reports whether the selected writes made a role what it was at a revision, or named it before its expiry.
// It is then judged as a replacement, or never expired.
func (u *Undo) tookOver(r role, at tuple.Revision) bool {
	switch named := u.byKey[r.Key]; {
	case named == nil:
		return false
	case named.firstAt <= at:
		return named.superseded == 0
	default:
		return named.namedAt < r.expires
	}
}

func (u *Undo) possibleRoles(r *row, s *schema.Schema) (roles []role) {
	definition := s.Definition(r.Resource.Type)
	if definition == nil {
		return nil
	}
	mayExpire := func(a schema.Allowed) bool {
		return a.Expiration && a.Type == r.Subject.Type && a.Relation == r.Subject.Relation
	}
	for _, relation := range definition.Relations {
		k := r.Key
		if k.Relation = relation.Name; slices.ContainsFunc(relation.Allowed, mayExpire) && k != r.Key && u.outside.byKey[k] == nil {
			roles = append(roles, role{Key: k, of: r})
		}
	}
	return roles
}

// withLapsedRoles returns those of the rows that have a role which has expired by a snapshot, and has not been renewed.
func (u *Undo) withLapsedRoles(ctx context.Context, at *replica.Snapshot, rows []*row) (map[*row]bool, error) {
	var due []role
	for _, r := range rows {
		for _, other := range r.roles {
			if other.expires <= at.Time {
				due = append(due, other)
			}
		}
	}
	lapsed := map[*row]bool{}
	return lapsed, eachState(ctx, u, at, due, func(other role, now replica.Found) { lapsed[other.of] = lapsed[other.of] || !now.Exists })
}
