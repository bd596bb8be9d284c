package cover

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// swept holds all the relationships that match one filter at one revision. It is immutable.
type swept struct {
	revision  tuple.Revision
	sizeBytes int
	bySubject
}

// bySubject finds relationships by their subjects.
type bySubject interface {
	// eachLink visits those of one subject. It is given what it returned for the subject before, or 0.
	eachLink(subject string, hint int, visit func(replica.Link)) (nextHint int)
}

// pagedLinks is a sweep's pages, indexed where they lie. That takes a tenth of the time of making a table, and so
// serves until the table is ready. A walk then takes longer, and the links take three times the memory.
type pagedLinks struct {
	links  []*replica.Link
	chains chains
}

func indexPages(revision tuple.Revision, pages [][]replica.Link, tick func()) *swept {
	count, sizeBytes := 0, 0
	for _, page := range pages {
		count, sizeBytes = count+len(page), sizeBytes+sizeOf(page)
	}
	p := &pagedLinks{links: make([]*replica.Link, 0, count)}
	p.chains.grow(count)
	for _, page := range pages {
		for i := range page {
			tick()
			p.links = append(p.links, &page[i])
			p.chains.add(hashOf(page[i].SubjectID))
		}
	}
	return &swept{revision, sizeBytes, p}
}

func (p *pagedLinks) eachLink(subject string, _ int, visit func(replica.Link)) int {
	for i := p.chains.first(hashOf(subject)); i >= 0; i = p.chains.next(i) {
		if p.links[i].SubjectID == subject {
			visit(*p.links[i])
		}
	}
	return 0
}
