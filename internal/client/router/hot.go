package router

import (
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
)

const (
	// One check in sampleEvery is counted, and resources are judged after each hotWindow of those.
	sampleEvery, hotWindow = 4, 2048
	// A resource is hot if its checks are over a part in hotShare of one node's, and over a part in leastHotShare of all.
	hotShare, leastHotShare = 4, 100
	hotCells                = 256
)

// hotResources finds the resources whose checks alone would overload their owner. The zero value knows none.
type hotResources struct {
	// hot has the low half of each one's ID.
	hot [hotCells]atomic.Uint64

	mu      sync.Mutex // Guards the rest.
	samples int
	// leaders has the resource that is ahead in each cell, and by how many samples.
	leaders [hotCells]struct {
		resource uint64
		lead     int
	}
}

// note counts a check in cells of so many nodes, and reports whether its resource is hot.
func (h *hotResources) note(resource, subject ident.ID, width int) bool {
	if subject.Lo%sampleEvery == 0 && h.mu.TryLock() {
		h.count(resource.Lo, width)
		h.mu.Unlock()
	}
	return h.hot[resource.Lo%hotCells].Load() == resource.Lo
}

func (h *hotResources) count(resource uint64, width int) {
	if l := &h.leaders[resource%hotCells]; l.lead == 0 || l.resource == resource {
		l.resource = resource
		l.lead++
	} else {
		l.lead--
	}
	if h.samples++; h.samples < hotWindow {
		return
	}
	for i, l := range h.leaders {
		if l.lead <= hotWindow/min(hotShare*width, leastHotShare) {
			l.resource = 0
		}
		if h.hot[i].Load() != l.resource { // Every check reads these.
			h.hot[i].Store(l.resource)
		}
	}
	clear(h.leaders[:])
	h.samples = 0
}
