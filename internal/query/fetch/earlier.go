package fetch

import (
	"quillhouse.example/pemba/internal/query/resident"
)

// askEarlier asks for a flight's list as it was before the last change of schema, if that left lists as they were.
// An owner that has not reached the change refuses requests under the new schema, since it cannot read them.
// The caller must not hold fl.mu.
func (f *Fetcher) askEarlier(fl *flight) {
	before, ok := fl.view.BeforeSchema()
	if !ok {
		return
	}
	name, ok := fl.name.Under(before.Plan)
	if !ok {
		return
	}
	fl.mu.Lock()
	wanted := !fl.done && !fl.askedEarlier
	fl.askedEarlier = true
	fl.mu.Unlock()
	if wanted {
		f.start(&name, false, &earlier{fetcher: f, flight: fl, view: before})
		f.Flush()
	}
}

// earlier waits for a list on behalf of a flight, which goes on asking meanwhile.
type earlier struct {
	fetcher *Fetcher
	flight  *flight
	view    resident.View
}

func (e *earlier) View() *resident.View { return &e.view }

func (e *earlier) Arrived(a *Arrival) bool {
	if a.Err != nil {
		return false
	}
	var err error
	if a.Reading, err = e.flight.view.Advance(a.Reading); err == nil {
		e.fetcher.resume(e.fetcher.landed(nil, e.flight, a))
	}
	return false
}
