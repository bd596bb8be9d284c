package audit

import (
	"context"
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// bearing is what a schema says about the checks that a row can bear on, and in which way.
type bearing struct {
	followed map[list]bool
	// limiting has the relations whose rows are bans, in that they may take access away.
	limiting map[schema.Member]bool
	// shared has the types whose objects can be subjects.
	shared map[string]bool
}

func bearingIn(s *schema.Schema) bearing {
	if s == nil {
		return bearing{map[list]bool{}, map[schema.Member]bool{}, nil}
	}
	b := bearing{followedIn(s), s.Limiting(), map[string]bool{}}
	for _, d := range s.Definitions {
		for _, r := range d.Relations {
			for _, a := range r.Allowed {
				b.shared[a.Type] = true
			}
		}
	}
	return b
}

// heedSchemaAt adds the bans and arrows of a past schema. A ban that was lifted stays so, though its relation is then renamed.
func (u *Undo) heedSchemaAt(ctx context.Context, revision tuple.Revision) error {
	then, err := u.Replica.At(ctx, revision)
	if err != nil {
		return err
	}
	past := bearingIn(then.Schema)
	maps.Copy(u.followed, past.followed)
	maps.Copy(u.limiting, past.limiting)
	return nil
}

// judgesBansAs reports whether the lifts that were noted under one schema are right under another.
func (b bearing) judgesBansAs(other bearing) bool {
	return maps.Equal(b.limiting, other.limiting) && maps.Equal(b.followed, other.followed)
}

func (b bearing) isBan(k tuple.Key) bool {
	return b.limiting[schema.Member{Type: k.Resource.Type, Name: k.Relation}]
}

// isBroad reports whether a row can bear on others than its subject.
func (b bearing) isBroad(k tuple.Key) bool {
	return k.Subject.Relation != "" || k.Subject.ID == tuple.Wildcard || b.followed[listOf(k).onAnyObject()]
}

// mayHoldBanOn reports whether a relation of a row's object may have a ban that covers its subject, without naming that.
func (b bearing) mayHoldBanOn(k tuple.Key, r *schema.Relation) bool {
	ban := tuple.Key{Resource: k.Resource, Relation: r.Name}
	return b.isBan(ban) && slices.ContainsFunc(r.Allowed, func(a schema.Allowed) bool {
		return b.isBroad(k) || b.isBroad(ban) || a.Relation != "" || a.Wildcard
	})
}

// lifts has the last revisions at which an object has lost any ban, and a broad one.
type lifts struct{ ofAny, ofBroad tuple.Revision }

// lift notes that a row has been removed or limited, if it is a ban on an object that the undo has rows of.
func (u *Undo) lift(revision tuple.Revision, k tuple.Key) {
	if l := u.lifted[k.Resource]; l != nil && u.isBan(k) {
		l.ofAny = revision
		if u.isBroad(k) {
			l.ofBroad = revision
		}
	}
}

// liftedFrom returns the revision at which a row's object lost a ban that may have covered the row's subject, or zero.
// A ban that names the same subject is another of its roles, for which see demote.
func (u *Undo) liftedFrom(k tuple.Key) tuple.Revision {
	if u.isBroad(k) {
		return u.lifted[k.Resource].ofAny
	}
	return u.lifted[k.Resource].ofBroad
}
