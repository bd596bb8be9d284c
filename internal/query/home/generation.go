package home

import (
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// If labels or links have changed, labels are made afresh after usualRenewal. If they have grown by a part in grownShare, that
	// is after promptRenewal. So it is too if the halo does not fit, but the pause doubles for as long as that lasts.
	usualRenewal, promptRenewal = 30 * time.Minute, 15 * time.Second
	grownShare                  = 2
	// Either pause is at least so many times what the last labels took to make.
	usualRenewalShare, promptRenewalShare = 50, 3
)

// generation counts the times that a cell has begun its labels afresh. Within one, labels only spread and fall. So
// those of deleted objects stay, and hierarchies that any link has ever joined have one home. The next has neither fault.
//
// Any node may begin one, and the others follow as they hear of it. Zero stands for a node whose labels are taken in
// any generation: one of another cell, or of a version that has no generations.
type generation uint64

// labelling is the making of one generation's labels.
type labelling struct {
	generation generation
	labels     map[ident.ID]label
	// changes counts the labels that have been set since the last round, and quiet the rounds since one had many.
	// rounds counts all that have not failed.
	changes, quiet, rounds int
	stage                  stage
	// It was introduced at ended, with so many labels. hasChanged is set once any has been set since.
	began, ended time.Time
	endedLabels  int
	hasChanged   bool
	// relinked is set once any node of the cell has found that its links have changed. A deleted one
	// changes no label, and the node that it concerns is the home, whose halo may not fit.
	relinked bool
}

// noteLinks takes a digest of all the links that a round has followed.
func (h *Homes) noteLinks(digest uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.rounds > 0 || h.referred != nil {
		h.relinked = h.relinked || digest != h.linksDigest
	}
	h.linksDigest = digest
}

// shareRelinked takes another node's word on a generation, and returns this one's.
func (h *Homes) shareRelinked(g generation, relinked bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g != h.generation {
		return false
	}
	h.relinked = h.relinked || relinked
	return h.relinked
}

// begin drops the labels that are being made. The caller holds the lock.
func (h *Homes) begin(g generation) {
	h.labelling = labelling{generation: g, labels: map[ident.ID]label{}, began: time.Now()}
	pause.Wake(h.wake)
}

// meet follows another node to a later generation.
func (h *Homes) meet(g generation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g > h.generation {
		h.begin(g)
	}
}

// takes reports whether labels of a generation count in the present one. The caller holds the lock.
func (h *Homes) takes(g generation) bool { return g == 0 || g == h.generation }

func (h *Homes) generationNow() generation {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.generation
}

// renewIfDue begins the next generation, given whether the node's halo lacks room.
func (h *Homes) renewIfDue(isCut bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stage != introduced {
		return
	}
	took := h.ended.Sub(h.began)
	rest, prompt := max(usualRenewal, usualRenewalShare*took), max(promptRenewal, promptRenewalShare*took)
	switch {
	case len(h.labels) > h.endedLabels+h.endedLabels/grownShare:
		rest = prompt
	case isCut:
		rest = min(rest, prompt<<h.vainRenewals)
	}
	if time.Since(h.ended) < prompt {
		return
	}
	if !isCut {
		h.vainRenewals = 0
	}
	if (h.hasChanged || h.relinked) && time.Since(h.ended) >= rest {
		h.vainRenewals = min(h.vainRenewals+1, mostVainRenewals)
		h.begin(h.generation + 1)
	}
}

const mostVainRenewals = 7
