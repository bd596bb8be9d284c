package fetch

import (
	"sync/atomic"

	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/resident"
)

// sharedListBytes is the size past which the checks that wait for a list do not each get a copy of it.
const sharedListBytes = 16 << 10

// Shared is one version of a list that several checks hold. It is charged once, until the last has released it.
type Shared struct {
	resident.Reading
	grant   *budget.Grant
	holders atomic.Int32
}

// Release ends one hold.
func (s *Shared) Release() {
	if s.holders.Add(-1) == 0 {
		s.grant.Close()
	}
}

// Share returns the list as it is at a waiter's revision, which must release it. Waiters between the same two edits
// of the list get the same one. The first of them pays, in the account of its grant.
func (a *Arrival) Share(view *resident.View, payer *budget.Grant) (*Shared, error) {
	s, err := a.versionAt(view, payer)
	if err == nil && s.holders.Load() == 0 {
		err = s.charge(payer, len(s.List))
	}
	if err != nil {
		return nil, err
	}
	s.holders.Add(1)
	return s, nil
}

// charge pays for a version that nobody holds yet.
func (s *Shared) charge(payer *budget.Grant, sizeBytes int) error {
	s.grant = payer.Sibling()
	if err := s.grant.Take(sizeBytes); err != nil {
		s.grant.Close()
		return err
	}
	s.holders.Store(1) // The arrival's own hold, since one waiter may finish before the next is told.
	return nil
}

// versionAt returns the version that holds at the view's revision. If there is none, it pays for it,
// and makes it from the nearest before.
func (a *Arrival) versionAt(view *resident.View, payer *budget.Grant) (*Shared, error) {
	if a.versions == nil {
		a.versions = []*Shared{{Reading: a.Reading}}
	}
	nearest := a.versions[0]
	for _, s := range a.versions[1:] {
		if nearest.From < s.From && s.From <= view.Revision {
			nearest = s
		}
	}
	if view.Revision <= nearest.Through {
		return nearest, nil
	}
	made := new(Shared)
	r, err := view.AdvancePaying(nearest.Reading, func(sizeBytes int) error { return made.charge(payer, sizeBytes) })
	switch {
	case err != nil:
		return nil, err
	case made.grant == nil:
		nearest.Through = r.Through
		return nearest, nil
	}
	made.Reading, a.versions = r, append(a.versions, made)
	return made, nil
}

// releaseVersions ends the arrival's own holds.
func (a *Arrival) releaseVersions() {
	for _, s := range a.versions {
		if s.holders.Load() > 0 {
			s.Release()
		}
	}
	a.versions = nil
}
