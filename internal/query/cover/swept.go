package cover

import (
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/replica"
)

// swept holds all the relationships that match one filter at one revision. It is immutable.
type swept struct {
	revision  tuple.Revision
	sizeBytes int
	bySubject
}

// subjectsPerGroup are looked for together, so that their waits for memory overlap.
const subjectsPerGroup = 64

// bySubject finds relationships by their subjects.
type bySubject interface {
	// eachLink visits those of up to subjectsPerGroup subjects, in any order.
	eachLink(subjects []string, visit func(replica.Link))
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
		for group := range slices.Chunk(page, subjectsPerGroup) {
			var hashes [subjectsPerGroup]uint32
			for i := range group {
				hashes[i] = p.chains.prefetchHead(group[i].SubjectID)
			}
			for i := range group {
				tick()
				p.links = append(p.links, &group[i])
				p.chains.add(hashes[i])
			}
		}
	}
	return &swept{revision, sizeBytes, p}
}

// eachLink would miss the processor's cache five times for a link. So it takes each step for all the subjects before the next step for any.
func (p *pagedLinks) eachLink(subjects []string, visit func(replica.Link)) {
	for matches := range p.chains.findAll(subjects) {
		for _, m := range matches {
			prefetch.One(&p.links[m.item])
		}
		for _, m := range matches {
			prefetch.Whole(p.links[m.item])
		}
		idBytes := 0
		for _, m := range matches {
			l := p.links[m.item]
			prefetch.String(l.SubjectID)
			prefetch.String(l.ResourceID)
			idBytes += len(l.ResourceID)
		}
		// The walk reads each resource's id several times, so it gets copies that lie together.
		var ids strings.Builder
		ids.Grow(idBytes)
		for _, m := range matches {
			if l, start := p.links[m.item], ids.Len(); l.SubjectID == subjects[m.id] {
				ids.WriteString(l.ResourceID)
				visit(replica.Link{ResourceID: ids.String()[start:], SubjectID: l.SubjectID, Payload: l.Payload})
			}
		}
	}
}
